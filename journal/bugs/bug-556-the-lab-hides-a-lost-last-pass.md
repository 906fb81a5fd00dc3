# Bug 556: the lab passes a build whose last pass of a domain sends nothing

**State:** fixed. It was a gap in testing, and Ferry's last pass had no such bug.

**How it showed.** An independent review of the design planted that bug. The lab said "identical memory held", and the log blamed QEMU.

**Cause.** The pause of an emulated guest reads pages again, to repair the writes that QEMU 7.2 misses. That repaired Ferry's own fault too. A large domain under KVM gets no such repair.

**Fix.** The pause counts the repaired pages that QEMU had just named, and the judge fails a committed move that has any (`repair` in `agent/source/relaycheck.go`).
To abort the move was considered. But the repaired memory is right, and a pause that is being called off sees such pages for a good reason.

**Cost.** A page that needs the repair is read twice.

**Test.** `TestALostLastPassOfADomainIsCaught`.
