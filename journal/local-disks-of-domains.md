# Local disks of running domains

Ferry learns what a domain writes from a dirty bitmap on the *file's* node in its QEMU, below the format. The copy, the labels and the handover are then
[those of its own guests](local-disks.md).

The log as it is described here lost writes ([bug 501](bugs/bug-501-a-cleared-bitmap.md)) and could abort QEMU ([bug 502](bugs/bug-502-a-bitmap-that-aborts-qemu.md)). Those entries describe today's.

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
| 1,000 aborts under writes, 375 of guests and 625 of domains (`TestLocalDisksOutlastManyAbortsUnderLoad`), on QEMU 7.2 | No QEMU crashed, and every flushed record was there after a power cut of both hosts. |
| The same on QEMU 10 | 875 aborts passed. A time limit ended the rest before their disks were read. |

Four of the five domains failed the first run of that test, with three labs on five cores. The test took the state `unknown` for a crash, and a host has that state once it misses one poll of a second.
Separate labs had missed polls in the same second. The test now waits for a known state, and also requires new flushes after every abort. Those four were then run again.

The fault tests of the handover showed [bug 412](bugs/bug-412-a-move-blocks-what-it-waits-for.md), by passing slowly.

## Traps, and their tests

A prototype that used a mirror job met these traps. Ferry runs no job, so the first two are tested in the form that its design has.

| Trap | Test |
| --- | --- |
| An abort while writes are followed | `TestLocalDisksOutlastManyAbortsUnderLoad` |
| A connection to an export while a job ends | `TestADomainOutlastsTheTroublesOfItsDisksCopy`, which commits a snapshot while a preparation runs |
| A write to a block while it is copied | `TestNoPowerCutInAPauseLosesAFlushedWrite` |
| A power cut of the destination, before and after its label | `TestLocalDisksUnderFaultsInTheHandover`, `TestAGuestThatDiesAsItArrivesBootsOnlyBesideItsNewDisk` |
| A full drive, or a lost log, just before the pause | `TestNoDiskArrivesOnADriveThatFillsOrFailsJustBeforeThePause`, `TestAGapInTheLogOfWritesEndsTheCopy` |
| A frozen agent, a cut link, a killed keeper, a restart of libvirtd | `TestADomainOutlastsTheTroublesOfItsDisksCopy`, `TestAGuestOutlastsTheTroublesOfItsDisksCopy` |
| A write as the log begins | `TestDiscardsAndWritesOfEveryStageArrive`, `TestNoPowerCutInAPauseLosesAFlushedWrite` |
| New clusters on a slow drive | `TestTheLastFlushDoesNotGrowWithTheClustersOnASlowDrive` |
| Discards and zeros in every stage, and over a spare's data | `TestDiscardsAndWritesOfEveryStageArrive` |
| A restored store | `TestARestoredStoreCannotBootTheSpareOfALocalDisk`, `TestAHostThatIsRestoredWithTheStoreBootsNoOldDisk` |
| Mixed disks, and a stranger's file | `TestARunningDomainKeepsEveryFlushedWriteAsItsLocalDisksMove`, `TestNoFileIsOverwrittenUnlessItIsASpare` |
| A raw disk with a qcow2 header | `TestADomainOutlastsTheTroublesOfItsDisksCopy`, `TestAReturnSendsOnlyWhatHasChangedAndHolesReplaceOldData` |
| A resize, a snapshot or a restart while a copy waits | `TestARunningDomainKeepsEveryFlushedWriteAsItsLocalDisksMove`, `TestADomainOutlastsTheTroublesOfItsDisksCopy` |
| A damaged spare, and a flush that fails | `TestAReturnSendsOnlyWhatHasChangedAndHolesReplaceOldData`, `TestNoDiskArrivesOnADriveThatFillsOrFailsJustBeforeThePause` |

## Against virsh

We ran `ferry bench local-disks --runs 1 --trips 2` three times at a08e3d76, with and without `--text`. It moves an emulated domain with 2 GiB of data over 1 Gb/s, on QEMU 7.2.
Both kinds ran at once, each on 16 cores of an AMD EPYC, and shared its drive. In the second and third runs the machine's own host took about 5% of its CPU time.

| | Random data | Text | Target |
| --- | --- | --- | --- |
| `virsh migrate --copy-storage-all`, s | 20.5, 21.3, 20.9 | 20.4, 21.2, 21.1 | |
| Unprepared, of virsh's time | 1.07, 1.02, 1.09 | 0.60, **1.24**, 0.73 | 1.25, and under 1 for text |
| Prepared, with 1% changed | 0.06, 0.08, 0.08 | 0.06, 0.08, 0.07 | 0.1 |
| A return sends, of what changed | 1.01 in each | 1.01 in each | 1.1 |
| Median silence of four moves, ms, local / shared disk | 119 / 118, **125 / 111**, 134 / 132 | **127 / 121**, **112 / 96**, 114 / 146 | within 5 ms |
| Requests lost by Ferry; by virsh | 0; 26 to 1,168 | 0; 26 to 1,266 | none |
| Flushed writes a second while a copy waits, % of before | **67**, 116, 101 | **85**, 96, 103 | 95 |

The benchmark cannot resolve the silence to 5 ms. Over all 24 moves of each, both medians are 121.5 ms, and the median pauses are 61 ms and 60 ms. But the median difference between neighbouring moves is 8 ms.
Two moves with a local disk were silent for 229 and 390 ms, although their last pauses took about 60 ms. We did not find out why.

The rates of writes are of five seconds each, while the other benchmark may be copying on the same drive. So we also counted the flushed writes of two like domains at once, and prepared each one's drain in turn, on five busy cores.
In eight such pairs the prepared domain made 93 to 113% of the other's writes, with a median of 100%. That method misses any cost which falls on both domains.

A domain's last round of writes first began after its last pages, and waited for any round that had begun in the pause. It now begins once QEMU has sent its devices, and runs beside the last pages.
We did not time that change by itself. Before it, and before [bug 331](bugs/bug-331-a-silence-outside-the-pause.md) was fixed, the silences were 173 and 178 ms, against 149 and 178 ms with a shared disk.

The estimate of the prepared drain is 3.3 s, twice what it takes.
