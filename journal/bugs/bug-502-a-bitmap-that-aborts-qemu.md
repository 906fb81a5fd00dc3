# Bug 502: Ferry's bitmap aborts a domain's QEMU

Fixed. A qcow2 image's bitmaps are now above its format, and Ferry finds the file's blocks in the image's own tables.

An independent review of local disks found it. With a drain prepared, QEMU died of `hbitmap_set: Assertion 'last < hb->size' failed`.
It took a drive that was full for a moment, or a discard of a cluster that the guest had just begun, in an image with subclusters.

## The cause

The bitmap was on the file's node, and so had the file's size. In v7.2.22 and v10.0.6 alike, `bdrv_co_write_req_finish` (`block/io.c`) lengthens a node's bitmaps only after a write that has succeeded.
But it marks failed writes and discards too, and qcow2 makes both past the file's end. `hbitmap_set` (`util/hbitmap.c`) asserts that they are inside.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Reserve room, and turn discards off | Any other failed write would still abort QEMU. |
| Make the bitmap as large as the image can grow | Each growth cuts every bitmap to the node's size (`bdrv_dirty_bitmap_truncate`). So the file itself would have to be that long, and could not be shortened safely under a running QEMU. |
| Put a larger node between the format and the file | It changes a graph that libvirt owns, and would outlast an agent that died. |
| Log above the format, and work out which tables each write touches | One oversight would corrupt an image: lazy reference counts, a pull, or a table that QEMU had cached before the log began. |
| **Log above the format, and read every table in each round** | Chosen. |

A guest's requests lie within its disk, so no request can pass such a bitmap's end. A raw image keeps its bitmaps on the file, which has the disk's size.

`disk.Layout` lists three things in each round:

1. All tables, with the reference counts and the persistent bitmaps. The copy compares hashes, and sends only the pages that differ.
2. The clusters of each second-level entry that has changed since the last round.
3. The clusters that the guest's written blocks map to.

The tables on the drive lag behind QEMU's cache, and Ferry flushes nothing. That is safe: a write goes either to the cluster that they name, or to one that they will name later.
QEMU writes them all before it ends its stream (`bdrv_inactivate_all`), and the last round comes after that. Free clusters may differ between the two files.
An internal snapshot could keep a cluster that no round has seen, so it ends the attempt, as a resize does.

## What it costs

- Each round, the pause's too, reads the second-level tables twice and the reference counts once. With the default clusters, that is 29 MiB for each 100 GiB that the image maps.
  A large image on a slow drive needs a larger `max_silence` than before. The agent also holds those tables in memory, 13 MiB for each 100 GiB.
- A running domain's writable local image must be raw or qcow2. Other formats used to move if they happened not to grow.

## The tests

`TestADiscardPastTheEndOfALoggedFileDoesNotAbortQEMU` and `TestALoggedFileThatCannotGrowDoesNotAbortQEMU` each aborted both versions of QEMU in five runs of five with the old log.
`TestTheLogKeepsACopyOfAnyQcow2ImageOfQEMU` copies twelve kinds of image under drawn requests, and has `qemu-img` check and compare each copy.
