# Bug 256: a rewound host can boot its old copy of a local disk

**State:** open.

**How it shows.** A guest moves with its local disk. Its first host then gets back its drive from before the move, and its new host loses power. `ferry vm start --fenced` boots the
old copy, and does not say that writes are missing. The true disk is not touched.

**Cause.** A rewind takes a label back with its disk. Only the new host's label says that the disk has moved, and that host is down. The VM's record would tell if the VM had shut down since,
because that raises the disk's generation.

**Likely fix.** Raise the generation at each move too, on the destination's file and then in the record.

**Test.** `TestARewoundHostBootsNoOldDiskWhileTheTrueOneIsDown`.
