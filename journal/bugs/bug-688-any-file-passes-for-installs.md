# Bug 688: a second record deletes the user's files in `installs`

**Fixed.** An independent review of the fixes to rollouts and commands found it. It is what bug 523's fix left.

**Cause.** Any bytes decode as a list of installed routes.

**Fix.** A file there counts as a record's only if its times are plausible.

**Cost.** None.

**Test.** `TestARecordReplacesOnlyARecord`.
