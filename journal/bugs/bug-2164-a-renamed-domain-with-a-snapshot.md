# Bug 2164: a renamed domain with a snapshot blocks its host's drain

**State:** fixed.

**How it showed.** An independent review of libvirt's domains took a snapshot, renamed the domain and drained its host. The drain was refused, with advice that could not help.

**Cause.** libvirt 9.0 leaves the old name in a snapshot's definitions, and goes by the UUID. Ferry required both.

**Fix.** Ferry requires the UUID, and writes the domain's present name into the record. So a record still cannot bring another domain's name.

**Test.** `TestWhatARecordMayNotSay`. Its case of another name used to require a refusal, and now requires that the name is replaced.
