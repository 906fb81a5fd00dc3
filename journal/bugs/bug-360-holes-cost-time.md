# Bug 360: a copy takes its time by a disk's virtual size

**State:** fixed. An independent review found it, and it was never in a release.

**How it shows.** A guest with 30 MB in a qcow2 image of 100 GB took 29 s to move. One of 1 TB missed a deadline of 60 s.

**Cause.** Each of four passes asked of every 256 KiB whether it was a hole, over all the room into which the image could grow.

**Fix.** Each host lists the regions of 8 MiB in which it has data, by `SEEK_DATA`, and the passes keep to those. A sparse file of 1 TiB goes there and back in under a second.

**Test.** `TestACopyPassesOverTheHolesOfAHugeDisk`.
