# Bug 558: a dry run passes disks that cannot move

Two independent reviews found three such disks, with no fault.

| Disk | Cause | Fix |
| --- | --- | --- |
| An overlay whose base is linked from `base-images`, on a destination without that link | The link was demanded only after the copy. | The dry run and the offer demand it, and say to make it. Ferry does not make it: it is the operator's consent that tenants read that file. |
| Two empty qcow2 images of 4 TiB | A copy numbers 16 TiB, and each image reserved twice its virtual size to grow in. | The images share what is left of the 16 TiB. A file grows only by what its guest writes during the move. The dry run refuses files that are longer than that. |
| A domain's raw disk of 4 TiB, with a `max_silence` of 250 ms | Each round read the bitmap with one round trip for each 2 GiB, and never took under a quarter of that limit. | The requests go 512 at a time. |

These are the times to read such a bitmap with one dirty block, from QEMU 7.2 on four crowded cores. Each is the median of 21 readings, and the runs alternated.

| Reading | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| one request at a time | 125 ms | 102 ms | 128 ms |
| 512 at a time | 39 ms | 29 ms | 31 ms |

The fastest readings took 71 ms and 19 ms. QEMU took another 15 to 19 ms to move the bits, with either.

## What is left

A round's cost still grows with the disk's size, and the dry run does not count it. So a domain's disk of several TiB needs a larger `max_silence`, and learns so only from its move.

Two fixes were considered, and neither was built. Stopping a reading once QEMU's count of dirty bytes is reached would leave QEMU's own 4 ms for each TiB.
Refusing by size in the dry run would refuse an idle domain, whose clean bitmap is never read, and which moves today. The dry run would need the guest's rate of writes to its disk.

## The tests

`TestThinImagesMoveWhateverTheirVirtualSize`, `TestADryRunRefusesFilesThatNoCopyCanHold` and `TestTheBitmapOfALargeDiskIsReadInFewRoundTrips` each failed without its fix.
The linked base was fixed with [bugs 503 to 506](bug-503-a-replaced-base.md).
