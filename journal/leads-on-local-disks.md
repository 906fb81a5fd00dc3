# The leads of two reviews of local disks

Two independent reviews of 8d6a4501 left these suspicions. "Played" means once, on two hosts with XFS, emulated guests and QEMU 7.2.

## Reproduced and fixed

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| A running domain whose base is `../bases/a.raw` is refused. | libvirt keeps the dots, and a destination refused every path that has them. | A read-only image may have them, if they leave a directory of guests' files that is no link. | `TestABaseMayBeNamedFromItsOverlaysDirectory` |
| A disk made with `fallocate` arrives with 4 KiB of its 64 MiB. | A copy sends no zeros. | The destination allocates the holes of a disk that has none on its source, if that leaves its headroom. A disk that is reserved only in part still loses that. | `TestOnlyAPreallocatedDiskArrivesWithItsRoomReserved` |

Both were played before and after the fix. The first try at the second allocated the holes after the round had ended. That changed the file's time of writing, so the copy blamed another program.
The allocation now comes before the disk is read back. Its cost is the room, which the plan had always counted.

## Reproduced and open

Each is a refusal before anything has changed. No fix was tried, and none has a marked test.

| Lead | Cause |
| --- | --- |
| A running domain whose local disk is a pool's volume is refused, and the advice to change `domains-may-use` misses the cause. | The destination looks the volume up before it has been copied. |
| So is one with a local disk that only its next boot has. | A live move copies only the files that QEMU has open. |
| After a move during an external snapshot and a `blockcommit`, the return is refused. | The disk was a base when it left, and so kept its name on the source. The refusal says to move that file away. |

## Fixed by other work

| Lead | Why it no longer holds |
| --- | --- |
| An empty qcow2 image of 9 TiB cannot move. | Played: it moves, since [bug 558](bug-558-disks-that-pass-a-dry-run.md). |
| `Adopt` accepts any shared base, or one that was replaced. Equal inode numbers pass for one file. A base that the destination has already is not flushed. | Not played. [Bugs 503 to 506](bug-503-to-506-the-wrong-file.md) cover all three. |
| A bitmap stays if `EndLog` fails. | `TestALogThatCannotBeEndedIsTriedAgain`. |
| ACLs are dropped. | Not played. `localdisk/access.go` copies them. |
| The data file of a stopped domain's backing image is not listed. | By reading, `imageWalk.add` lists it for every layer. |
| Under SELinux, libvirt's old claim bars a spare. | By reading, `dropLibvirtsClaim` removes SELinux's attributes too. |

## Neither shown nor ruled out

- QEMU 10's emulator aborted with virtio-mem.
- A round's drain may let a guest exceed its `iotune` limits.
- KVM, SELinux, Btrfs, ZFS and NFS were not tried.
