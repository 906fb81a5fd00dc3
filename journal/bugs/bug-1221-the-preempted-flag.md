# Bug 1221: before Linux 6.11, a sound move can be called `damaged`

**Fixed, but never seen.** An independent comparison with the kernel's source found it. No machine of ours has KVM.

**Cause.** KVM set the flag `preempted` in a guest's steal-time record even while QEMU saved the vCPU, after its last look at the dirty log. The check after the commit then differs by that byte.

**Options.** Requiring 6.11 refuses most hosts. Asking for the record's address needs an MSR, which a stopped QEMU cannot read.

**Fix.** The check excuses a page of a KVM guest only if clearing such flags gives the keyed hash of what was sent. A flag counts only if it is 1, and lies in 64 aligned bytes that have a record's shape.

**What is left.** An agent that restarts between the commit and the check has no hashes of single pages, and still reports the damage.

**Test.** `TestOnlyAPreemptedFlagOrABalloonExcusesAPage`.
