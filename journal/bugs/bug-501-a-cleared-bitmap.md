# Bug 501: a disk with an I/O thread loses flushed writes

Fixed. Each file has two bitmaps, which take turns. Ferry reads and clears only the one that has stopped recording.

Two independent reviews of local disks found it. A domain flushed numbered records while it moved. The move exited 0, and up to four of 12,000 records were not on the destination.

## The cause

Each round merged the recording bitmap into another, and then cleared it, in one `transaction`. We took that for atomic. It is only all-or-nothing.

| Source, alike in v7.2.22 and v10.0.6 | What it shows |
| --- | --- |
| `qmp_transaction` in `blockdev.c` (lines 2317 and 2167) | It calls `bdrv_drain_all` once, which ends before the first action. The actions then take effect one by one, in order. |
| `bdrv_merge_dirty_bitmap` and `bdrv_clear_dirty_bitmap` in `block/dirty-bitmap.c` | Each takes the node's lock of bitmaps, and gives it up. |
| `bdrv_co_write_req_finish` in `block/io.c` (lines 2010 and 2019), and `bdrv_set_dirty` | A write is marked when it ends, by the thread that made it, in every enabled bitmap under one hold of that lock. |

So an I/O thread that waited for the merge set its bit just before the clear. Without such a thread, writes end in the thread that runs the transaction.

## Why the comparison of both disks missed it

There is only one, in `Outgoing.Follow`, just after the log begins. Every later digest compares what the source has *sent* with what the destination has *received*.
A block that the log omits is in neither. Nothing reads the source's whole disk after the guest's last write, since that would be silence. So from then on the log is the only guard.

## The fix

A round enables the idle bitmap, disables the other, and only then merges and clears that one. A write that ends between any two of those steps is in one bitmap or in both.

| Option | Verdict |
| --- | --- |
| Add a new bitmap in each round, as both reviews suggested | Not built. In QEMU 10, `bdrv_create_dirty_bitmap` reads the node's size before it takes the lock. If a file grows in between, the bitmap is too short, which is [bug 502](bug-502-a-bitmap-that-aborts-qemu.md). |
| **Two standing bitmaps** | Chosen. A round has as many commands as before. |

It costs QEMU a second bitmap during a move: 2 MiB for each TiB of disk.

## The tests

`TestTheLogMissesNoWriteOfAnIOThreadOfQEMU` sends a real QEMU each transaction's actions one by one, and writes a block before each. The old log fails it every time.

We first tried to provoke the race itself in a bare QEMU, with a backup job in an I/O thread as the writer. The old log passed that in ten runs of ten, five of them on one core, so we dropped it.
