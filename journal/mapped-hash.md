# Checking memory in a pause, cheaply

**Decision.** A pause that reads the whole memory hashes it in place, with AVX-512, through a mapping that is made beforehand. Every other pause rehashes the most recently written pages for up to 2 ms.

## The problem

The check for [a missed write](bugs/bug-15-missed-write-committed.md) had raised small VMs' silence from 7 to 16 ms to about 30 ms at p99. A VM of real size got no check in its pause at all.

## The hash

The hash is still [NH and AES-CBC-MAC](keyed-hashes.md), bit for bit. Only NH is in assembly of our own, and other CPUs use the same library as before. So the two hosts of a move have nothing to negotiate, whatever their CPUs and releases. A fuzz test compares the two versions, and fixed values tie both to 85a756e2. A new hash was considered, but would have needed a new proof and a negotiation.

These are one thread's CPU ms for a GiB, on an overloaded AMD EPYC VM with Linux 7.3. Each is the median of three. The copying rows varied by a third between runs.

| | Small pages | A quarter holes, scattered | Huge pages |
| --- | --- | --- | --- |
| Copying with `pread`, portable hash (as before) | 305 | 322 | 143 |
| Copying, AVX-512 | 235 | 294 | 91 |
| Mapped already, portable hash | 126 | 158 | 117 |
| Mapped already, AVX-512 without prefetching | 107 | 138 | 87 |
| The same, prefetching 1 KiB ahead; 8 KiB | 89; 65 | 98; 96 | 49; 46 |
| **The same, 4 KiB** | **63** | **101** | **49** |
| A first reading through a new mapping | 335 | 239 | 51 |
| Mapping beforehand: `MADV_POPULATE_READ`; touching each page | 115; 153 | 174; 144 | 3; 6 |
| Unmapping | 42 | 30 | 0 |

**Our guess that a mapping always wins was wrong.** On small pages its faults cost more than the copy. It does win over a whole move, so [the passes now read through the same mapping](load-each-byte-once.md).

**Holes.** Touching a hole would allocate it. `mincore` says which pages of a block are in RAM, and `cachestat` shows that the others are holes and not swapped out. If the two disagree, the block is copied. Swap itself was not tested.

## In a move

Six stand-ins of 128 MiB were drained on three crowded cores, with a `max_silence` of 500 ms so that every pause made the check. The table has the ms from the stop until the last pages were sent and checked, for each of three runs. The first two rows and the last alternated, and then the other two.

| | Median | Worst |
| --- | --- | --- |
| 85a756e2 | 42, 21, 27 | 97, 27, 40 |
| The parent of this change | 28, 45, 24 | 75, 77, 80 |
| Only AVX-512 | 17, 19, 19 | 42, 42, 24 |
| Only the mapping | 9.1, 7.5, 10 | 14, 9.6, 18 |
| **Both** | **5.7, 5.3, 5.9** | 11, 6.9, 6.5 |

The median whole pause fell from 55, 40 and 39 ms to 28, 25 and 25 ms.

**The mark of 7 to 16 ms is missed.** 85a756e2 and 3846de88 alternated on a 32-vCPU EPYC machine that ran nothing else. 3846de88 also has the placement of cores and the control plane's new priority, so these runs do not isolate the hash.

| | 85a756e2 | 3846de88 |
| --- | --- | --- |
| many-small: p99 silence, ms | 26.1, 23.4, 25.8 | 21.2, 16.3, 28.3 |
| many-small: wire ratio | 2.33, 2.04, 2.34 | 2.22, 2.19, 2.68 |
| rack-slice: p99 silence, ms | 14.0, 8.8, 10.6 | **16.9, 17.2, 16.5** |
| rack-slice: wire ratio | 1.49, 1.32, 1.37 | 1.44, 1.51, 1.45 |
| Seconds for which the vCPUs waited for their host | 97, 7, 40 | 32, 27, 77 |

No run lost a request. In the third many-small of 3846de88, a VM that was not paused was silent for 53 ms. rack-slice's p99 is about 6 ms worse, of which the rehash of recent pages can explain 2. [Later runs](load-each-byte-once.md#whole-drains-on-a-quiet-machine) put the rest in the same step of the pause.

Before that we tried 24 VMs with the default policy, while the machine's load was 50 to 190. 85a756e2 had worst silences of 33, 18 and 15 ms, in drains of 18, 31 and 22 s. The new code, which had other changes too, had 62, 25 and 66 ms, in 61, 16 and 59 s. The two longest silences of the last run spent 1.4 and 3.6 ms on their pages and check, so the check does not explain them. We suspect the load, but only a quiet machine can show that.

## Which pauses read everything

A rule that timed the fast reading would admit VMs four times as large, and pauses would be as long as before. So the rule still times a reading that copies, and never counts more than 9 GB/s for a thread, which is just above the old best. The faster hash makes that reading a quarter to a third shorter, so slightly larger VMs qualify, and none drops out.

## The recent pages

A late DMA or a stale mapping hits a page that was lately writable. Each channel therefore lists what its hot passes have found, and a pause without the whole check rereads that list from its end. A scattered page took about 3 µs on the loaded machine, so four channels cover some 2,500 pages. The reading overlaps the saving of the devices, and takes at most half of the pause's slack, but at least 0.1 ms. Forecasts leave it out.

To sample 1% of the pages before the hot passes, in place of reading them all, was proposed and rejected: every VM would have had less checking.

## Overlapping the handover

A stand-in has no devices to save, so nothing hid its check. The rehash added 2.1 ms to every pause: the median of last pages and check was 0.9 to 1.1 ms at 85a756e2, and 2.9 to 3.3 afterwards. The worst pauses of rack-slice spent 5 to 7 ms there, probably because VMs of 256 MiB had come to qualify for the whole check.

The check need only end before the source lets go. So it now runs while the last pages travel, and while the destination compares digests and loads the devices. Two kinds of check still come first. One that may take over 25 ms is often given up, which would then cost the destination its hypervisor. One of 64 MiB or less would gain nothing.

`TestAVMIsReleasedOnlyOnceALateCheckHasPassed` fails unless the source waits for the check. The overlap at first had a fault elsewhere: a pause that also failed to save the devices, or to flush a local disk, dropped the check's verdict. That move was aborted, but the VM was not marked, and could be moved again. A missed write now outranks any other failure of its pause.

In three alternating drains at a load of 150 on 32 vCPUs, the median time that a pause waited for its last pages and check fell from 2.5, 2.4 and 2.6 ms to 1.8, 1.2 and 1.1. The median silence was 10 to 13 ms either way, which shows only the noise. It has not been timed on a quiet machine.
