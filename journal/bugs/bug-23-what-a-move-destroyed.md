# Bug 23: a move deletes checkpoints, gives a disk to root, or overwrites the destination's definition

**State:** fixed.

**How it showed, and the causes.**

1. A moved domain had no checkpoints. Ferry looked only for snapshots.
2. When the paused copy died, libvirt gave the running copy's image to root. It does that for any QEMU that it has not ended as migrated.
3. An aborted move left its own definition in place of one that the destination had of the same UUID, with autostart off.

**The fix.**

1. A domain with checkpoints is refused, in the dry run and again inside libvirt's job.
2. A move is refused if either host's libvirt would take an image back. It would not if `dynamic_ownership` is 0, if QEMU runs as root, if the definition says `relabel='no'`, if the server squashes root, or if anybody may write the image.
   Ferry reads the setting from `qemu.conf`.
3. [The marker](bug-21-leftover-definitions.md) holds the old definition and its flag, which come back unless the domain stays.

**The cost.** With libvirt's default settings, and storage that does not squash root, no domain with an image moves until the operator has changed that setting.

**An independent review found** that an edit of `qemu.conf` ended the refusal at once, while libvirtd still had its old setting, and that Ferry took any line that said 0, where libvirt takes the first.
Both now refuse the move: `TestOwnershipIsOffOnlyIfTheDaemonHasReadThat`. So after any change to that file, even one that keeps its mtime, such domains wait for a restart of libvirtd.
And the cure kept domains that were shut off from booting, since their images were root's. The refusal and the guide now say to change their owner.

**Tests.** `TestADomainKeepsItsCheckpoints`, `TestEndingThePausedCopyLeavesTheDiskToTheOther` and `TestAnAbortedMoveLeavesTheDestinationsOwnDefinitionAlone`.
