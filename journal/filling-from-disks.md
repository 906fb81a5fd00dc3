# Filling a copy from the VM's disks

**Decision.** The source orders reads of the noted blocks, in the disks' order, on a channel of their own. The destination stores them and answers with the pages' keyed hashes.
The wire sends the other pages, and then takes the same list from its far end. When the two meet, the source stops the fill, which takes one round trip and waits for no read.

## The problem

About 60% of six real guests' memory was blocks of their own disks. A prototype that read those first sent a third of the bytes, but was only 1.4 times as fast, because the link idled meanwhile.

## Why no read can do harm

- **A noted page is held and deferred.** Passes leave it out, and the engine's old rule covers it: a page that differs is always written or deferred. An answer puts the destination's hash into the digest. The source then reads its own page, and defers it again unless the hashes match.
- **A read lands in a private buffer.** It is stored, and answered for, under a lock that the stop takes. So the source has heard of every stored page before the stop's answer, and a later read is dropped. The seal would refuse it too.
- **Splitting a huge page erases the news of its writes.** The first pass relies on reading the block afterwards, which it does not do for held pages. So it defers them again. Without that, 963 pages differed in the test that now guards it.
- **A domain has no dirty log until QEMU's first pass has named a page.** So a held page that is named is deferred, and one that was found right earlier is compared again.

## Options

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who hashes first? | The destination, so its hashes use the idle direction, and a page that is nearly right becomes a patch. | Sending the source's hash with each order: 8 more bytes a page on the uplink, and no patches. |
| Where do reads go? | Their own channel. | The page channels: each answer would wait behind a window of pages, and one read fills pages of every stripe. |
| Who paces? | The source, which has the grant. | The destination: each new grant would be another message. |
| How does the wire take a page that is being read? | It stops the whole fill first. | "The wire wins" for each page: a page of zeros is never sent, so a false read would have stayed. |
| qcow2 | 170 lines of Go, compared with `qemu-img` in six layouts. It reads only images that it is given. | `qemu-nbd`: two more copies, and it opens what a header names. An export from the waiting QEMU: that activates the image, and takes its locks. |
| Files and devices | A child for each image, since [a stalled share would otherwise stop every start](bugs/bug-1620-a-stalled-fill-stops-every-start.md). The times below are from before that. | Reading in the agent, as we first did. |
| Ceph | A child that opens the image read-only, through Ceph's Python binding. | QEMU's tools, which always open it for writing. That sets a watch, and librbd wants the lock even to read an image with a journal. |
| A move with a delta cache | No fill. A delta is from the version that its channel last sent. | Dropping the cache. |
| Finding a large VM's notes, at 0.5 µs a page | The first pass begins without them, and only its unsent stripes are held. | Waiting, as we first did: 0.08 s for each GiB. |

The rejected options were not built or timed. What they say of QEMU and librbd is from memory of their code.

## Backing off

A fill has from 1/8 to 32 reads at the storage. After each round of at least eight, it halves that if the median took 1.5 times the usual and 2 ms more, and otherwise adds one. The usual time doubles in 10 s unless a round is quicker.
A read under 32 KiB is charged as 32 KiB, and such reads come last, where the wire takes them first. These numbers are guesses. The controller's budget is the slower and stricter loop.

## Where a domain's time goes

This is one move of `ferry bench bytes quiet --link 300Mbit`, on QEMU 10, with the whole lab on four crowded cores. The guest had 810 MiB noted.

| Seconds | What happens | Wire, MiB | Filled, MiB |
| --- | --- | --- | --- |
| 0 to 0.7 | libvirt opens its job, and the notes are found. | 13 | 0 |
| to 2.3 | The destination vets the domain, and starts its QEMU. The unnoted pages run out at 1.9. | 60 | 0 |
| to 2.7 | The cache is poured into QEMU, and checked. | 67 | 0 |
| to 5.3 | The fill reads about 200 MB/s, at 2 to 10 ms a read and a depth of 1 to 15. | 139 | 518 |
| to 5.8 | Hot passes, the pause and the check. | 140 | 518 |

**Our wrong guess** was that the storage would set the time. For a guest of 1 GiB, half of the move passes before the first read. The destination may read only images that have passed every guard, and the last of those look at the QEMU that libvirt has started.
Vetting the images without a QEMU would be a second path around the guards, so we did not build it. That wait is fixed, so it matters less for a large guest.

The CPU time has a floor too, which the fill does not touch. QEMU writes every page to the relay, the source hashes the memory at least twice, and the destination's kernel zeroes it. In a profile of another such move, the codec took 2.9 s, the relay's reads 1.6, and the fill's stores 1.5.

## Pages that only look random

`looksRandom` counted top bits, and half of those are set in a kernel's pointer. It now counts the bytes 0 and 0xff too. These are the bytes under zstd, against compressing every batch, in dumps of two Debian guests of 1 GiB that had run for about two minutes.

| Test of 128 bytes | JVM | nginx | ns for a random page |
| --- | --- | --- | --- |
| Top bits | 1.080 | 1.097 | 22 |
| **And at most 6 extremes** | 1.001 | 1.003 | 59, in two loops that are now one |
| And at most 9 extremes in 256 bytes | 1.001 | 1.003 | 107 |
| And at least 88 distinct bytes | 1.000 | 1.002 | 219 |

No test had any of 546 random batches compressed.

## A VM with nothing on its disks

Without notes no page is held, and no channel is opened. `BenchmarkWholeMove/full` took 1,554, 1,514 and 1,477 CPU ms for each GiB, against 1,681, 1,576 and 1,674 at a5fe861a. The runs alternated on four crowded cores, so they show only that it is not slower.

On a quiet machine, 1f54ce04 [drained `fast-links` as fast as a5fe861a](results-before-0.3.md#against-020). Its `real-sizes` was slower in two runs of four, and its `rack-slice` in every undisturbed one.
To see whether the fill had caused the last, 04f79c0a alternated with a6d18969, which has no notes and no fill:

| `rack-slice`, on 32 vCPUs | 04f79c0a | a6d18969 |
| --- | --- | --- |
| Wire ratio | 1.86, 1.49, 1.41, 1.53, 1.46 | 2.95 and partial, 1.67, 1.55, 1.43, 1.52 |
| Silence p99, ms | 25, 11, 24, 18, 11 | 59, 14, 31, 11, 16 |
| Worst route, ms | 140, 106, 93, 94, 86 | 240, 96, 124, 95, 96 |
| CPU seconds lost to the machine's host | 116, 8, 1, 5, 3 | 593, 55, 22, 3, 3 |

It had not: the loss is older, and fits [the agent's weight](tracking-faults.md). The first run of each slowed a VM beyond its policy, and that of a6d18969 also broke a `max_silence`.
In the last four runs of 04f79c0a the uplink was 72 to 76% full and the cores 75 to 77% busy, and each needed about 30 s. The hosts spent 46 to 47% of their time waiting for a share of the links.

A rack with cached disks is timed in [the entry on the storage](booking-the-storage.md#on-a-quiet-machine). There the fill saved little CPU time: 11.1 to 11.8 s for each GiB, against 12.0 to 12.3 without reads.

## Not done

- Nothing was gained on `fast-links`, whose memory is random and on no disk. [Its profile](whole-drains.md#what-stands-in-the-way) still stands.
- The old host's memory is not kept for a return.
- A first pass with notes has no trailing check, because the fill changes the digest behind the pass. A large VM is read again afterwards instead.
- Pages that a read has got wrong are sent after the wire has met the storage, and not before.
