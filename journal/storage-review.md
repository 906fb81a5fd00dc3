# A review of the storage

An independent review broke the storage under [the disks' design](disks-between-moves.md), at 8616a4f, and looked for a lost write, a second writer
or wrong memory. It found two ways to lose a confirmed write, and both are now closed.

## QEMU ignores a failed read

The tests' guest reads each block back at once, so it would not notice the loss of an older one. The review's guest wrote numbered records to new
clusters, flushed each, and discarded beside them. Its storage was the tests' FUSE mount, which failed reads or was full for up to 60 ms at random.
Meanwhile the guest was moved, paused and switched at random. In the end its power was cut, and every record was looked for.

| Clusters | Faults | The disk's path | Result |
| --- | --- | --- | --- |
| 512 bytes | both, with moves | both | 4 runs of 4 ended with `EIO` in the guest or a dead QEMU |
| 512 bytes | none, 13 moves | both | Whole |
| 512 bytes | full, no move | direct | Whole |
| 512 bytes | reads fail, no move | direct | The image's header was overwritten with zeros |
| 512 bytes | reads fail, no move | the keeper's | `qemu-img check` found 538 and 814 errors |
| 512 bytes | **with the fix:** reads fail, and both with 29 moves | the keeper's | Whole, but for leaked clusters |
| 4 KiB; 64 KiB | both, with 9 moves; with 7 and 41 | both | Whole, but for one leaked cluster |

We first suspected the tables that travel with a guest, and then the FUSE mount. But the damage needed no move. To write part of a block, QEMU 7.2 reads the
block, changes it and writes it back, and it does not look at the outcome of the read. `qemu-io` alone shows that: with `blkdebug`'s `align=4096` and one
injected read error, a write of 512 bytes succeeds and zeroes the other 3,584.

Small clusters only make such writes frequent. With the usual 64 KiB, QEMU makes one to the table of reference counts for every 2 GiB that an image grows.
On NFS plain QEMU makes none, because it needs no alignment there. The keeper's NBD server asks for 512 bytes, so there Ferry had added the risk.

The class is "QEMU acts on a read that the keeper has failed", and a read that a pause returns belongs to it too.

| Option | Verdict |
| --- | --- |
| Retry a failed read in the keeper until it works | Considered. QEMU would never stop the guest or report the error, and a pause must still return reads. |
| Accept any alignment, and merge blocks in the keeper | Considered. It needs locks on ranges, which QEMU has already. |
| **Fail the next write to a block whose read has failed** | Chosen. QEMU then tries both again. An innocent write is only delayed. |

`TestQEMUDoesNotRuinABlockThatItFailedToRead` makes nine kinds of partial write with `qemu-io`, and all nine did damage before the fix.

### Between moves

On the direct path the keeper sees no request, so a guest that was not moving kept plain QEMU's risk.

| Option | Verdict |
| --- | --- |
| Stay on the keeper's path wherever QEMU reads in order to write | Considered. That is every qcow2 image that is not on NFS, and it costs half the disk's speed. |
| Give the guest a disk with larger blocks | Considered. A guest's partitions depend on that size, and QEMU's own writes to its tables would remain. |
| Have QEMU's `blkdebug` filter fail a write that follows a failed read | Considered. It has no event for a failed read, and one state for all requests. |
| **Hand those reads to the keeper with a seccomp filter** | Chosen. The keeper repeats a read until it works. |

The filter must not catch the guest's own reads of 4 KiB, which look the same but for their buffer. So it is added only once QEMU has mapped the guest's
memory, and passes every read into that. The keeper cannot fail the write here, as it does during a move, because the filter would then have to catch every
write. A read that never works therefore holds its request for good; the VM shows `disk-error` meanwhile.
`TestAFailedReadDoesNotRuinTheRestOfABlock` has a guest write single sectors while reads fail.

## The review's other findings

| Finding | Now |
| --- | --- |
| A stopped VM started from another host's file at the same path, and a flushed write was missing. | The VM's record says which disk it has, and it boots from no other. |
| A host that loses its NFS lock on a block device's lock file can still write to the device. | Ferry refuses a device that is on record as another VM's. Nothing but the lock keeps other programs, or another cluster, away. |
| `ferry recover --resume` gave QEMU the qcow2 tables from before the pause, although the destination might have written. | A source forgets its tables when it releases the guest. |
| QEMU failed an assertion when it was told to reopen an image that it had given up. | The keeper switches no such image, and refuses to boot one. Damage that QEMU first meets during a switch still ends it. |
| The two switches of a move were silences that nothing bounded. | Each is [rehearsed](disks-between-moves.md#a-switch-is-rehearsed). No dry run forecasts them. |

## What held

- On Debian hosts with KVM and NFS 4.2, a guest flushed a record every 300 ms to a qcow2 image. The server was restarted three times while both hosts had
  locks on the image, once with the source cut off so that the destination reclaimed first. No lock was lost. That does not prove that none can be.
- The source's agent was killed as a move began, and the move was made again. The guest's next host was then reset, and another host refused to boot the VM until
  the old locks had gone. All 380 records that had been counted were there.
- Under the default policy, on storage that takes 4 ms, nine moves of nine were committed. The pauses were 31 to 44 ms for a guest that was filling a qcow2 image, 26 to 30 for an
  idle one, and 22 to 28 for a raw image. The machine was overloaded, and no client measured the silence.
- Reading found no way for a direct read, a huge page or a spare copy to leave wrong memory. No new experiment tested those.
