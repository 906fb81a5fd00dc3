# Bug 372: a domain that dies as its disks arrive stays in doubt

**State:** fixed. An independent review found it, and it was never in a release.

**Cause.** The destination lost power just after the guest had resumed, and came back. The labels settled, so the source's paused copy could never resume. But only a command
ends a doubt, and none would boot a domain on its destination.

**Fix.** Once the destination's disks are live and it has no copy, the controller gives it the domain as stopped.

**Test.** `TestADomainThatDiesAsItArrivesBootsOnlyBesideItsNewDisks/the_source_keeps_its_power`.
