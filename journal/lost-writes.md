# A second review of the storage

A second independent review, at 0c8a66e, asked only whether a guest that Ferry has booted can lose a write that it has flushed. It found four ways, and one
way to freeze a guest for good. All five are closed, each with a test that failed first. [The first review](storage-review.md) is not repeated here.

## Full storage cost a large qcow2 image a flushed write

*Reproduced* on Debian hosts with KVM and NFS 4.2, in the lab, and with `qemu-io` alone.

QEMU's cache of tables covers 256 GiB. For a larger image it caches each table in slices of 4 KiB. If it cannot write a new table, it frees the table's cluster
and forgets the first slice, but the other fifteen stay dirty. Another request is then given that cluster, and the next flush writes zeros over all but
the first 4 KiB of its data. The guest sees no error, and `qemu-img check` finds nothing wrong.

On the real hosts, a guest with an image of 1 TiB began two writes while the server was full. It waited in `disk-error`, went on when there was room, and had both
writes confirmed. One then differed from its 4,097th byte. Plain QEMU has the fault, but Ferry had promised that full storage loses nothing, and Ferry itself fails
requests in each pause.

No test had seen this, for two reasons. Their images had 32 MiB. And their "full" storage refused every write, so QEMU never got as far as the new table; a real
file system refuses only those that need a new block.

| Option | Verdict |
| --- | --- |
| Resume the guest only after a flush has worked | Considered. A request that is under way can take the cluster before the guest has stopped. |
| Make the cache cover the whole image | Considered. It takes up to 128 MiB for each TiB, which placement does not count. |
| **Cache whole tables, as QEMU does for a smaller image** | Chosen. A miss reads 64 KiB and not 4, which we have not measured. |

`TestALargeImageLosesNothingWhenItsStorageIsFull` failed in three runs of three. A guest that is running gets the cure at its next move or boot.

## A keeper's death ruined the rest of a block

*Reproduced* in the lab, but only with the keeper's main thread made the last to run. With ordinary scheduling, 25 kills of 25 did no harm.

QEMU [ignores a failed read](storage-review.md#qemu-ignores-a-failed-read) before a partial write, so a seccomp filter hands those reads to the keeper. When the last
descriptor of a filter's listener is closed, the kernel fails every call that waits. A dying keeper closes its files first, and only the end of its main thread kills QEMU.
In between, QEMU wrote the block from a buffer that held something else.

QEMU now keeps its own descriptor of the listener, so such a read waits until QEMU is killed (`TestAKeepersDeathDoesNotRuinTheRestOfABlock`).

## A block device was freed while it could still be written

Storage fences a host that has lost its lock on a file, but nothing fences a device. So the class is "the lock and the record go before the writer does", and it had two members.
We reproduced that each frees the device, and did not stage the overwrite, since the rig has no shared device.

- **A keeper was killed while QEMU had a write stuck at the device.** Only the keeper held the lock file, so another host could boot the VM, and the old write could land later.
  QEMU now holds it too (`TestADeviceStaysLockedUntilADeadGuestsWritesHaveLanded`).
- **A VM was deleted while its host was declared down, but only cut off.** That removed the record, the lock lapsed with the host's lease, and a new VM could have the device.
  Such a deletion now needs `--fenced` (`TestABlockDeviceIsNotFreedWhileItsVMMayStillRun`).

## A switch froze a guest for good

*Reproduced* in the lab, with small clusters and no fault at all. It lost no flushed write, but the VM showed as running.

An image [may not grow](disks-between-moves.md#what-switching-needed) while QEMU changes to the direct path. If QEMU needed a new block of reference counts just then, it could not
flush, and refused the switch. The keeper would let the image grow only once QEMU had switched back, which takes a flush too. With the usual clusters, an image needs such a block for each 2 GiB that it grows.

The keeper now asks QEMU which path it is on, and orders nothing (`TestAnImageThatGrowsAsItsPathChangesGoesOnWorking`).

## What held

- **Records through faults, with the cures.** Four writers flushed records to a qcow2 image of 1 TiB, and one of them discarded. The storage was full, or could not grow, for up to 60 ms at random,
  while the guest was moved and paused. One run each had clusters of 64 KiB, clusters of 4 KiB, and subclusters. After 76 moves, 89 pauses that were called off and a power cut, all 1,997 records
  were there, and `qemu-img check` found only five leaked clusters.
- **Kills, on the real hosts, before the cures.** Six times the source's agent was killed as a move began, and six times the keeper was. The VM was then started, stopped by force and started again, on each host in turn.
  All 142 records that had been counted were there. The moments were random, so we do not know that any fell inside a switch.
- **NFS 4.2 fences a host.** A host was cut off past its lease, with a write on its way. A second VM was refused the image until the lease had ended, and then wrote to it. When the first host came back, its write
  did not land, and its VM showed `disk-error`.
- **The large image, with the cure,** lost nothing in the same steps on the real hosts, and then moved.

## What remains

All of these are *by reading*.

| Risk | Verdict |
| --- | --- |
| `ferry recover --resume` after the destination has written | It can lose those writes. Ferry warns of that, and does not check whether the disk has changed. |
| A mistaken `--fenced` | Two guests then write one disk. |
| Another program or another cluster uses a device whose host has lost its lock | Only the storage could fence it, as with SCSI reservations. |
| NFS version 3, or the kernel option `nfs.recover_lost_locks` | A host that has lost its lock can still write the file, so a second VM that is created on the same image is not kept out. |
| An export with `async` | The server confirms what it has not stored, for plain QEMU too. No client can tell, so the installation guide now warns of it. |
| A start with `--new-disk` that fails | The VM's record may be left with no identity, and its next start then accepts any file at that path. |
| Damage that QEMU first meets during a switch | QEMU aborts, which is a power cut for a guest whose image was damaged already. No flushed write is lost by that, so we left it. |
