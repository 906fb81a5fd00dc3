# Bug 711: a domain with a large qcow2 image never moves

Fixed. [Bug 502's fix](bug-502-a-bitmap-that-aborts-qemu.md) caused it, and an independent review of local disks showed it with an empty, preallocated image.

Each round read all of the image's tables, and a pause begins only after a round that takes under a quarter of `max_silence`. With 2 TiB, a round took 2 s on crowded cores.
So every attempt aborted after 30 s. virt-manager preallocates the tables of each new image, so the guest need not have written anything.

## The fix

While a pause waits for a quick round, the log is *focused*: QEMU flushes the image, one round reads every table, and later rounds read only these:

- the second-level tables of the blocks that the guest has written since, and those that have moved;
- the counts of every cluster that a round has listed since;
- the counts that the full round found at odds with the tables. With `lazy_refcounts`, a flush leaves those in QEMU's cache (`qcow2_write_caches`).

The same rounds then took 100 to 190 ms, under a guest that flushed scattered writes on emulated drives.

| Option | Verdict |
| --- | --- |
| Read only the tables of written blocks, with no flush | A table that QEMU had cached before the log began would be lost. |
| Flush with the monitor's `qemu-io` | It stops QEMU's main loop for as long as the drive takes. |
| Always read all counts | 32 MiB for each TiB, which is still too slow for the default policy. |
| Pass over the blocks of counts that are full | An image whose guest discards has few. |
| **Flush through a read-only NBD export** | Chosen. The export lasts for one request. |

A pull or `copy_on_read` fills clusters that no bitmap records. Both put a `copy-on-read` node in QEMU's graph, and a round that sees one reads everything again.
A pull could hide between two rounds, so the log is focused once more under libvirt's migration job, which bars block jobs.
An export takes back an image that QEMU has let go of (`blk_exp_add`), so the attempt ends if the guest is found paused after that command.

## What it costs

One flush of the image before the pause. Rounds before that still read every table, once a second while a drain is prepared.
A large image with `copy_on_read` still needs a large `max_silence`, and all counts of an image's internal snapshots are read in each round.
A write that is undone between two rounds can leave the copy with a leaked cluster, which holds no data.

## The tests

`TestAFocusedLogOfQEMUListsLittleOfALargeImage` failed without the flush, and without the search for lazy counts. `TestAFocusedLogOfQEMUNoticesAPull` failed without the look at the graph.
`TestAFocusedLogKeepsACopyOfAnyQcow2ImageOfQEMU` copies fifteen kinds of image, and `TestADomainWithALargeQcow2ImageMoves` moves 2 TiB there and back.
The last has passed once, and has not been run without the fix. All ran only on QEMU 7.2.
