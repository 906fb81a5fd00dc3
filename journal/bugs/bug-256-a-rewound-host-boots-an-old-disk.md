# Bug 256: a rewound host can boot its old copy of a local disk

**State:** fixed.

**How it shows.** A guest moves with its local disk. Its first host then gets back its drive from before the move, and its new host loses power. `ferry vm start --fenced` boots the
old copy, and does not say that writes are missing. The true disk is not touched.

**Cause.** A rewind takes a label back with its disk. Only the new host's label says that the disk has moved, and that host is down. The VM's record would tell if the VM had shut down since,
because that raises the disk's generation.

**Fix.** A host's own drive is never evidence that its copy is current. Unless the VM's host answers and finds the disk, a start or a drain gives the VM only to a host that has the disk on shared storage.
Agents on one machine can share a local file system, so a file also notes whether a second host has used it.

Raising the disk's generation at each move was considered. The record could follow only after the handover, which leaves a window.

**Limit.** A restore of the store along with the drive was [bug 269](bug-269-a-restored-store-and-drive.md).

**Test.** `TestARewoundHostBootsNoOldDiskWhileTheTrueOneIsDown`.
