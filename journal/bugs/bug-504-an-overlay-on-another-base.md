# Bug 504: a stopped domain's overlay lands on another base

**Fixed.** An independent review of local disks found it, with no fault. A drain exited 0, and the overlay then opened another base image, or none.

**Cause.** A base was compared by its resolved path, and only if it was local. The name in the overlay's header could lead elsewhere on the destination.

**Fix.** The destination follows the names in the headers, and proves what each leads to. It is part of [the one check of a VM's files](bug-503-a-replaced-base.md), whose entry has the tries and the cost.

**Test.** `TestADomainGoesOnlyWhereItsBasesNameLeadsToTheSameImage` failed without the fix, because the domain had moved.
