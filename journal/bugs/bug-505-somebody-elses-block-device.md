# Bug 505: a stopped domain arrives on somebody else's block device

**Fixed.** An independent review of local disks found it, with no fault. A drain exited 0, and the domain's device had other data on its new host.

**Cause.** Files that were not copied were compared by names that could both be empty.

**Fix.** A device that cannot be identified keeps its domain where it is, and the drain names it. It is part of [the one check of a VM's files](bug-503-a-replaced-base.md), whose entry has the tries and the cost.

**Test.** `TestADomainStaysWithADeviceThatCannotBeIdentified` failed without the fix, because the domain had moved.
