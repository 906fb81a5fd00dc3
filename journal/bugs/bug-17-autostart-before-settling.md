# Bug 17: `recover --resume` runs a domain beside one that libvirt has booted

**State:** fixed.

**How it showed.** A domain with autostart moved, and its destination lost power before the move had settled. The reboot started the domain there.
`ferry recover --resume` then ran the source's copy too.

**The cause.** The keeper restored the autostart flag as soon as the guest ran. And a recovery took "the host has no copy of Ferry's" for "the host does not run the VM".

**The fix.** The agent tells the keeper when the ledger agrees, and only then does the keeper restore the flag and remove [the marker](bug-21-leftover-definitions.md).
A recovery is also refused while the destination reports that libvirt runs the domain.

A keeper outlives an upgrade, and one of release 0.1 knows none of this. The agent replaces such a keeper when it takes hold of a running domain, which the guest does not notice.

**The cost.** If a destination loses power within moments of settling, the domain does not boot by itself. It is `lost`, and `virsh start` works once the agent has read the ledger.

**An independent review found** that a keeper of 0.1 whose copy was staged or released at the upgrade was never replaced, and so made the domain's next move with no marker and no seal.
It is now replaced once its guest has settled: `TestAnOldKeeperThatWasInAMoveAtTheUpgradeMakesNoOther`, in which a new keeper stands for the old. The move that was under way at the upgrade still has no marker.

**Tests.** `TestRecoveryResumesNoCopyBesideOneThatLibvirtHasBooted`.
