# The leads of two reviews of local disks

Two independent reviews of 8d6a4501 left these suspicions. "Played" means once, on two hosts with XFS, emulated guests and QEMU 7.2.

## Reproduced and fixed

| Lead | Cause | Fix | Test |
| --- | --- | --- | --- |
| A running domain whose base is `../bases/a.raw` is refused. | libvirt keeps the dots, and a destination refused every path that has them. | A read-only image may have them, if they leave a directory of guests' files that is no link. | `TestABaseMayBeNamedFromItsOverlaysDirectory` |
| A disk made with `fallocate` arrives with 4 KiB of its 64 MiB. | A copy sends no zeros. | The destination allocates the holes of a disk that has none on its source, if that leaves its headroom. A disk that is reserved only in part still loses that. | `TestOnlyAPreallocatedDiskArrivesWithItsRoomReserved` |

Both were played before and after the fix. The first try at the second allocated the holes after the round had ended. That changed the file's time of writing, so the copy blamed another program.
The allocation now comes before the disk is read back. Its cost is the room, which the plan had always counted.

A [pool's volume](bugs/bug-860-a-pools-volume.md) and a [disk that only the next boot has](bugs/bug-861-a-disk-of-the-next-boot.md) were refused too, and have entries of their own.
A round's drain did let a guest exceed its `iotune` limits. That is [bug 868](bugs/bug-868-a-round-lifts-iotune.md).

## Reproduced and left

After a move during an external snapshot and a `blockcommit`, the return is refused before anything has changed. The disk was a base when it left, and so kept its name on the source. The refusal says to move that file away.
Setting it aside was considered. But the source cannot tell it from a template, which may have clones that Ferry does not see, or get new ones. Those would then read this VM's data.

## Fixed by other work

| Lead | Why it no longer holds |
| --- | --- |
| An empty qcow2 image of 9 TiB cannot move. | Played: it moves, since [bug 558](bugs/bug-558-disks-that-pass-a-dry-run.md). |
| `Adopt` accepts any shared base, or one that was replaced. Equal inode numbers pass for one file. A base that the destination has already is not flushed. | Not played. [Bugs 503 to 506](bugs/bug-503-a-replaced-base.md) cover all three. |
| A bitmap stays if `EndLog` fails. | `TestALogThatCannotBeEndedIsTriedAgain`. |
| ACLs are dropped. | Not played. `localdisk/access.go` copies them. |
| The data file of a stopped domain's backing image is not listed. | By reading, `imageWalk.add` lists it for every layer. |
| Under SELinux, libvirt's old claim bars a spare. | By reading, `dropLibvirtsClaim` removes SELinux's attributes too. |

## Neither shown nor ruled out

- QEMU 10's emulator aborted with virtio-mem.
- KVM, SELinux, Btrfs, ZFS and NFS were not tried.

## How often the later fixes were tested

For bugs 860 to 871, 961, 964 and 981, each new unit test passed 20 times on a loaded machine, and each new lab test one to four times, on QEMU 7.2.
