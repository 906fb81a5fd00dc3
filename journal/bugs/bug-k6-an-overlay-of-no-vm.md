# K6: a linked clone that belongs to no VM loses its base

Fixed in part.

**How it showed.** A drain took a stopped VM's disk from under an overlay that no VM or domain named.

**Fix.** Before a stopped VM's disk leaves, its host reads the headers of the files beside the disk, and in and under its directories for guests. An overlay keeps the disk there, and the dry run names the overlay.
[An earlier entry](../older-limits-of-disks.md) feared that a forgotten overlay would keep a VM for good. But an overlay is useless once its base has been written, so one that is older than the base's last write does not count. That covers what a block commit leaves.

**Leaving the old file at its path, read-only, was considered.** Only a live copy may have the real name, since libvirt and root ignore a file's mode, and would boot the old disk. Every stopped VM that moved would also hold its space for good.

**A search that was cut short counted as "none".** A stalled share in `guest-dirs` now keeps the disk, and the refusal names the share. A search that takes over 3 s goes on in the background, and lists every overlay for all later checks.
Until that list is whole, the refusal says to repeat the order. Refusing whenever 3 s ran out was considered, and would have kept every stopped VM of a fleet with a large share for good.

**What is left.** The search omits other directories, and what root may not read. A list is believed for an hour. So the lists of [bug 762](bug-762-a-neighbours-stalled-share.md) stay.

**Tests.** `TestAGuestsLocalDiskStaysWithAnOverlayThatBelongsToNoVM`, `TestAStalledShareMayHoldAnOverlay` and `TestASearchForOverlaysThatTakesLongGoesOn`. `TestAGuestsLocalDiskStaysWhileAnotherVMsOverlayIsOnIt` had required the old behaviour, and now makes its overlay after its control.
`TestATemplateStaysWithAStoppedTransientClone` had required it too, of a clone that is released. It now asks that the template stays until the overlay is deleted.
