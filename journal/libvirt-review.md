# A review of libvirt's domains

An independent review broke what lies under Ferry, on the project's real hosts with libvirt 9.0, KVM and NFS 4.2. It ran a domain twice with a power cut, and
moved two guests onto another disk. Ferry now syncs libvirt's definitions before it copies, and compares every disk that a domain has open for writing.

## What it found

Each was reproduced, and Ferry reported each of the moves of the first four as committed.

| Finding | Now |
| --- | --- |
| **Two running copies.** The source lost power just after the commit, and its reboot started the domain again. Ferry had turned autostart off, but libvirt does not sync that. The source's journal was set to be written every 30 s, as XFS's is. | The keeper syncs libvirt's directories before the copy, and after it defines or undefines a domain. With a journal of 600 s, the rebooted host starts nothing. |
| **Another disk.** A guest on a local block device read the destination's device of that name. libvirt checks nothing of a block device. | Both hosts must know the device by the same WWID, device-mapper UUID or RBD image. A device with none of these is refused. |
| **Another disk.** An image was renamed on the server under its guest, and a new file took its name. Both hosts then agreed on the new file's inode. | The source checks that QEMU has open the file that the path leads to. |
| **A lost edit.** `virsh define` succeeded during the copy, although the guide said that libvirt refuses. The destination got the old definition. | The event aborts the attempt, and the next carries the edit. |
| **A false answer.** `virsh destroy` of the destination's copy at the commit left the domain in doubt, and gave its disk to root. `ferry recover --resume` then said that it ran, while QEMU could not open the disk. | The agent asks libvirt before it answers. The keeper goes on trying, and the guest runs once the disk's owner is restored. |
| `virsh suspend` during the copy was undone. | Not fixed: libvirt reports it as the migration's own pause. The guide says so. |
| An NFS server restarted during the copy. QEMU then waited for its locks in the pause, which lasted about 65 s under a policy of 10 s. The watchdog had fired, but QEMU could not hear it. | Not fixed. The guest ran on at its source, and the promises now name the case. |

By reading: a power cut during the copy lost the autostart flag for good, since only the keeper's note in `/run` remembered it. A synced file now does.
And neither shareable images nor the volumes of a storage pool were compared; now they are.

## What held

With libvirtd frozen on the source at the commit, the guest ran on the destination, and its old copy stayed paused until libvirtd could end it. `virsh managedsave` and `virsh start`
were followed. The guest's workload found no wrong byte after the restart of NFS, or after either recovery.

## The classes

**State that libvirt keeps for Ferry must be on the disk before Ferry relies on it.** The fault tests killed processes, which loses no write. One of the tests on real hosts now cuts the power.

**A check of a path proves nothing about what a process has open.** Comparing the disks' contents instead was considered. It races with the guest, and two clones of one image would pass.
Letting a nameless device through would keep DRBD movable, and would let a local disk through with it.

## What remains

This was the list at release 0.1. See [bugs](README.md#bugs) 17 to 27 for what became of it.

- A host that loses power in a move keeps the domain's definition, with autostart off, and Ferry does not report that. `virsh start` there boots a second copy.
- **An image that is replaced during the copy is not noticed.** That was reproduced: the move was committed, and the guest read the new file. The disks are compared when a move
  begins, and QEMU opens them again by name at the pause. A check in the pause would come too late, since a source that resumes opens them by name too.
- `ferry vm list` shows a domain as `running` while libvirt has it suspended, or fails to resume it.
- Backing files and network disks are not compared.
- By reading, `libvirt-guests` with `ON_BOOT=start` boots whatever was active when its host shut down, which could include a paused copy of Ferry's.
