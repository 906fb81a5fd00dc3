# Bug 1219: a touched base image counts as another file

Fixed for domains. An independent review of other products' reports found it.

**How it showed.** Nova's image cache touches each base that is in use. A drain of its clones was then refused, with the advice to mount the same storage.

**Cause.** Two hosts compared a shared read-only file's time stamp, which each had read from its own cache at another time.

**Fix.** The source also sends a digest of 64 blocks of 64 KiB. If the inode and the size agree and only the time stamp differs, the destination compares that sample. An evacuation does the same.
See [the other options](../one-rule-for-boots.md).

**Cost.** A host reads 4 MiB of each shared base once, and again after each touch. [A small base is read whole](bug-1400-starts-and-boots.md). A write into a larger base, which keeps its size and misses every sampled block, now passes for a touch.

**Bug 1320** is the same for Ferry's own guests, whose disk's ID covers its bases' time stamps. Stored IDs and old keepers rule out a new kind of ID.
So the disk keeps a note of each base in an extended attribute, and a base whose sample still fits keeps its old description. That is enough for a move, since the guest reads that very file.
A boot has always refused a base that was written, and a sample would have weakened that. It needs a digest of the whole base, which is taken only up to 64 MiB. A larger base still needs `--new-disk` at the next boot.

**Tests.** `TestATouchedBaseIsStillTheSameFile` and `TestAGuestMovesAndBootsAfterItsBaseIsTouched`.
