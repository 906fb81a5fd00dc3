# Bug 269: a host that is restored with the store boots an old local disk

**State:** open. It is what the fix of [bug 256](bug-256-a-rewound-host-boots-an-old-disk.md) leaves.

**How it shows.** A guest moves with its local disk, and runs on its new host. The control plane and the first host then get back their drives from before the move, and the new host is
declared down. `ferry vm start --fenced` boots the old copy, and does not say that writes may be missing. The true disk is not touched.

**Cause.** Only the new host's label says that the disk has moved, and that host is down.

**A wrong guess.** We expected it to be enough to restore the store, the controllers and the host. That start was refused until the reflectors had restarted too, presumably because they still had the VM's route.

**Test.** `TestAHostThatIsRestoredWithTheStoreBootsNoOldDisk`.
