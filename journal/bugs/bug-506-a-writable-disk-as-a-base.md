# Bug 506: another domain's disk becomes a clone's base

**Fixed.** An independent review of local disks found it, with no fault. A drain exited 0, and the clone's base was a file that another domain could write.

**Cause.** Only the source asked who else uses a file.

**Fix.** The destination asks too, at the start and again just before the disks change hands. It is part of [the one check of a VM's files](bug-503-a-replaced-base.md), whose entry has the tries and the cost.

**Test.** `TestAnotherDomainsDiskNeverBecomesABase` failed without the fix, because the domain had moved.
