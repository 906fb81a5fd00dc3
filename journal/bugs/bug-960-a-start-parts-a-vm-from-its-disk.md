# Bug 960: a start parts a VM from a local disk that has never moved

**Fixed.** **Found by** the simulation, in 13 of its first 40 runs with local disks. A lab then showed it on the real programs. It needs no fault.

**How it showed.** A stopped guest had a local disk on a host that was being drained. `ferry vm start` gave its record to another host, whose boot failed for lack of the disk.
The store gives no VM to a drained host, so the record could not go back. The drain then ended without the disk, and every later start failed until `--at` and `--new-disk` named the old host.

**Cause.** `IsPinned` went by the disk's live label, and a disk gets its first label only when it first moves. "No label" was taken for "shared".

**Fix.** A disk on its host's own drive also pins its VM if none of up to eight other hosts sees that very file. We did not pin every such disk: agents on one machine share
a local file system, and a host may export its own. The refusal now names the drain that takes the disk along.

After that fix, 900 runs found two more ways in. `ferry recover --boot` skipped the check for a VM that had just followed its disk, and a host could open between the check and the placement.
One run also showed a drain that tried until its deadline to follow a disk onto a drained host. That VM now stays, and the drain says where its disk is. No test shows that last change.

**Cost.** Such a start asks up to eight more hosts. If a host exports the disk to only a few of many others, a start elsewhere needs `--at` with one of those.

**Tests.** `TestAStartLeavesAGuestWithALocalDiskThatHasNeverMoved`, and a planted defect in `TestWrongAnswersAreFound`. Both failed without the fix.
