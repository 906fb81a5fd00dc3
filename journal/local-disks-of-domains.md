# Local disks of running domains

Ferry learns what a domain writes from a dirty bitmap on the *file's* node in its QEMU, below the format. The copy, the labels and the handover are then
[those of its own guests](local-disks.md).

## The problem

A guest's keeper serves its disk, and so can log its writes. A domain's writes pass no process of Ferry's, and libvirt's QEMU opens each disk by its real name.

## The log of writes

| Option | Verdict |
| --- | --- |
| A mirror job, as `virsh migrate --copy-storage-all` uses | Considered. A stalled target stops the guest's writes, a forced cancel can crash QEMU, and each attempt sends everything. |
| A bitmap on the format's node, mapped to the file through qcow2's tables | Considered. Ferry would have to work out every table and refcount that a write or a discard touches. One mistake would corrupt an image. |
| eBPF on the file's inode | Considered. A write must be logged when it ends, and that hook differs by file system and by QEMU's way of writing. |
| Keep the file's own bitmap exported, and read it over one connection | Considered, and it would be the fastest in a pause. From memory of QEMU's source, it asserts that no bitmap is busy when its file grows, which a qcow2 file does. We did not try it. |
| **For each reading, move the bits to a `null-co` node in one transaction, and export that** | Chosen. It is four commands through libvirt for one disk, and only one if nothing was written. No job exists that could stall or be cancelled. |

A merge needs bitmaps of one size, so a reading begins again if the file has grown meanwhile. After eight tries it leaves the bits for the next round. Nothing grows in a pause.

The keeper seals a sent domain by stopping its QEMU, which then answers nothing. So the keeper holds its seal until the agent has read the last bits.

## Two names

A copy that is not `live` must have a hidden name. But libvirt needs the real one on the destination from the start of its QEMU, and on the source until the commit.

| Option | Verdict |
| --- | --- |
| Rename the file, and rename it back after a failure. | Considered. After a power cut, Ferry could not tell its own file at that path from a stranger's, and might hide and later delete the stranger's. |
| **The real name is a second hard link to the hidden file.** | Chosen. Ferry removes a name only while both lead to one inode, so that can never delete data. The link stands only under the marker of libvirt's hook. |

## What went wrong on the way

- The first domains all failed to leave. A domain's label is named after its UUID, and the source looked for it beside the first file.
- The last flush first ran before the handover. On four busy cores a pause then ran late, and commits took 78 to 110 ms. The destination's QEMU reads its disks only when it resumes, so
  the flush now overlaps the load of the devices. The same test's commits took 33 to 36 ms, and its pauses 98 to 139 ms instead of 142 to 237 ms. Those are three moves each, on a shared machine.
- The first estimate was below the wire bound, 3.8 s against 5.9 s. The plan had applied the memory's compression ratio to the disk.
- The two hosts first verified one after the other. They now read their drives at once. That gain was not measured by itself.

## Faults

| Test | Result |
| --- | --- |
| 1,000 power cuts at drawn requests to the drives, in the moves of a modelled guest or domain with two disks (`TestNoPowerCutLosesAFlushedWriteOfARunningVM -cuts 1000 -seed 2`) | No write was lost. The disks moved in 294 rounds. No QEMU takes part. |
| 375 aborts of Ferry's own guests (`TestLocalDisksOutlastManyAbortsUnderLoad`) | Every flushed record was there. |
| The same test's 625 aborts of domains | A time limit ended the run after 502. No QEMU had crashed, but the final reading of the disks was not reached. A run of ten aborts passed it. |

## Open

[The figures against virsh](../docs/local-disks.md#against-virsh) are of two runs. A time limit ended a third, and the only one with text, so the gain from compression is not measured.
An emulated guest's silence varies by 60 ms from move to move, which hides a target of 5 ms. The pauses were 61 to 106 ms with a local disk, and 62 to 69 ms with a shared one.

`scenarios/local-disks.yaml` failed its one run on 32 quiet cores. Each of its domains was twice silent outside a pause, for 271 to 501 ms, and Ferry's own guests never were.
On four cores, one domain alone was silent for 335 ms about a second after its QEMU began to migrate, while the lab was cutting its destination's power. With a *shared* disk it was silent for
250 ms just before that cut. So the copy of the disk is probably not the cause. That is one run of each.
