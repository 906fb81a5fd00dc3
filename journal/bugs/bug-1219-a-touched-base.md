# Bug 1219: a touched base image counts as another file

Fixed for domains. An independent review of other products' reports found it.

**How it showed.** Nova's image cache touches each base that is in use. A drain of its clones was then refused, with the advice to mount the same storage.

**Cause.** Two hosts compared a shared read-only file's time stamp, which each had read from its own cache at another time.

**Fix.** The source also sends a digest of 64 blocks of 64 KiB. If the inode and the size agree and only the time stamp differs, the destination compares that sample. An evacuation does the same.
See [the other options](../one-rule-for-boots.md).

**Cost.** A host reads 4 MiB of each shared base once, and again after each touch. A write into a larger base, which keeps its size and misses every sampled block, now passes for a touch.

**What is left** is bug 1320. One of Ferry's own guests has its bases' time stamps in its disk's ID, which the ledger stores, so a touch still has it refused. That was found by reading.

**Test.** `TestATouchedBaseIsStillTheSameFile`.
