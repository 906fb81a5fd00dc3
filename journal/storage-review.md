# A review of the storage

An independent review broke the storage under [the disks' design](disks-between-moves.md), at 8616a4f, and looked for a lost write, a second writer
or wrong memory. It found two ways to lose a confirmed write: the first is closed for a move and remains QEMU's own between moves, and the second is open.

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

`TestQEMUDoesNotRuinABlockThatItFailedToRead` makes nine kinds of partial write with `qemu-io`, and all nine did damage before the fix. On the direct path the
keeper sees no request, so a guest between moves has plain QEMU's risk, and [the guide](../docs/qemu.md#disks) warns of it.

## What is open

- **A stopped VM starts from another host's file.** *Reproduced* on Debian hosts that each had their own file at the disk's path. After `ferry vm stop` and
  `ferry vm start --at`, a flushed write was missing, and `ferry audit` was clean. A move proves identity by a lock, and a stopped VM holds none. A cure could
  mark a local image with an extended attribute at its first boot, and refuse a later boot without it.
- **A block device can get two writers.** *By reading.* Its lock is on a file on NFS. A host that loses that lock is fenced from the file, but not from the device.
- **`ferry recover --resume` gives QEMU the qcow2 tables from before the pause.** *By reading.* If the destination has written, the image itself is then at risk,
  and not only the guest's file systems. The command already warns of corruption.
- **An image that is ruined already ends its QEMU.** *Reproduced.* The keeper repeats a `cont` that was refused for the image's sake, and the next
  `blockdev-reopen` fails an assertion.
- **The two switches of a move are silences that nothing forecasts.** *By reading:* QEMU's main loop, which also carries the guest's frames, waits for the disk's queue.

## What held

- On Debian hosts with KVM and NFS 4.2, a guest flushed a record every 300 ms to a qcow2 image. The server was restarted three times while both hosts had
  locks on the image, once with the source cut off so that the destination reclaimed first. No lock was lost. That does not prove that none can be.
- The source's agent was killed as a move began, and the move was made again. The guest's next host was then reset, and another host refused to boot the VM until
  the old locks had gone. All 380 records that had been counted were there.
- Under the default policy, on storage that takes 4 ms, nine moves of nine were committed. The pauses were 31 to 44 ms for a guest that was filling a qcow2 image, 26 to 30 for an
  idle one, and 22 to 28 for a raw image. The machine was overloaded, and no client measured the silence.
- Reading found no way for a direct read, a huge page or a spare copy to leave wrong memory. No new experiment tested those.
