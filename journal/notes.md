# Which page holds which block

A uprobe in each VM's QEMU reports its disk requests all the time, and the agent notes their pages. A slow scan of the disks makes up for the time before the probe.

## The problem

In a census of six real guests, 60% of the memory was blocks of the guests' own disks. A destination can read those, if the source knows which they are.
Ferry changes neither QEMU nor the guest, so it must find out from outside. A request may cost 2 µs more, and a VM 0.5% of its memory.

All figures here are from one AMD EPYC virtual machine with Linux 7.3, whose 32 cores had a load of 50 to 150. The costs are therefore pessimistic.

## The design

`blk_aio_preadv` and `blk_aio_pwritev` get a disk, an offset as the guest sees it, and the guest's pages. They lie above every format and protocol, so raw, qcow2 and RBD look alike.

1. An eBPF program copies those arguments to a ring, which is the VM's own. If the ring is full, the request goes unnoted.
2. Between half a second and a second later, when a read has arrived, the agent hashes 64 bytes of each page. It stores 8 bytes: the disk, the sector and that hash.
3. A move or a dry run reads the 64 bytes again, and leaves out the pages in which they differ.

The table is keyed by QEMU's addresses, in chunks of 2 MiB. So noting needs no layout of the memory, asks QEMU nothing, and survives a hot-plug. It is a file in `/run`, which the next agent opens.
A disk is known by the address of its `BlockBackend`, which stays the same through snapshots and block jobs. Only when the notes are wanted does the agent follow that
to the top node's name, and find the name in the domain's XML. The two offsets that this needs are read from the machine code of QEMU's own accessors.

## Always, or on demand

Both are built (`--disk-notes`). Four guests of 1 GiB ran for ten minutes under QEMU 7.2 and TCG, with invented data and loads, and two raw disks of 4 GiB each. Each was then stopped, and
every note was compared with its block. "On disk" is by an index of all aligned blocks of both disks. There was one run.

| MiB | PostgreSQL | MariaDB | Redis | nginx |
| --- | --- | --- | --- | --- |
| On disk | 598 | 692 | 386 | 492 |
| **The probe:** true notes | 596 | 695 | 384 | 492 |
| False notes | 0 | 44 | 1 | 0 |
| The dry run's estimate | 601 | 743 | 386 | 491 |
| The agent's CPU seconds, in ten minutes | 1.4 | 1.1 | 0.7 | 0.5 |
| **The scan:** true notes | 595 | 681 | 378 | 438 |
| False notes | 0 | 0 | 0 | 0 |
| Read from the disks, of 8,192 | 1,500 | 1,300 | 751 | 1,100 |
| The agent's CPU seconds | 10.3 | 1.8 | 0.9 | 1.2 |

I did not find out why PostgreSQL's scan took so much CPU time, nor why MariaDB's true notes exceed its index.

The scan finds nearly as much as the probe, but **reads 2.0 to 2.6 bytes for each that it finds, before the fill reads that byte again.** The storage is what limits a fill. So on demand, a drain
that starts at once gains nothing, and one with notice needs over three times the reads. With that much notice, [a preparation](preparation.md) has copied the memory anyway.

Noting always costs each request this much (`BenchmarkRequest`; medians of five runs, less those without the probe):

| Vectors in the request | 1 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- |
| µs, copying straight into the ring | 2.6 | 2.7 | 3.3 | **3.7** |
| µs, copying through the stack | **1.4** | **1.7** | **2.3** | 4.1 |

The program takes the bold way for each size. So the mark of 2 µs is met up to 16 vectors, and missed for scattered requests of 256 KiB or more, whose transfer takes hundreds of microseconds.
A hardened kernel checks each copy into the ring with `find_vmap_area`, which was over a quarter of the profile. Most of what remains is the breakpoint.

**The default is always.** On demand suits a guest that makes so many small requests that 1.4 µs on each matters.

## The scan

A disk can be a hundred times as large as the cache, but what is cached lies together. So the scan reads the first 32 KiB of each MiB, and on a hit reads whole MiB both ways until one has no hit.
It misses small files that lie alone, which is nginx's 11%. The first reads add up to at most the VM's memory for each disk, and the others to four times that.

Every host of a fleet scans after an installation, with nobody's word on what the storage can spare. So a host reads 4 MB/s for one VM at a time, with one read outstanding, for at most a quarter of the time.
It begins after 15 to 30 minutes, and stops for any move. Thirty VMs of 32 GB then take four days. Between bursts the disk is closed, or else a volume that is unplugged could not be removed from the host.

## Why it cannot harm a guest

| Danger | What prevents it |
| --- | --- |
| A breakpoint inside an instruction | The site is reached only across six known instructions. Any other build gets no probe. |
| An upgrade replaces QEMU's file | The code is read, and the probe attached, through one descriptor of `/proc/PID/exe`. |
| The agent dies or freezes | The kernel removes the probe, or the ring fills. QEMU never waits. |
| Attaching locks the memory map of every QEMU for a moment | The agent waits up to two minutes for a time without moves. |
| A sample undoes KSM, or a scan fills holes and swaps pages in | Merged memory is read without pinning. A scan reads only pages that are present. |
| A guest floods the agent | Its ring, its table and its 2 GiB a second of noted pages are its own, and bounded. |

A guest that did nothing but read ran on through 183 attachments, under QEMU 7.2 and 10, while the reader was killed 60 times and the holder 30 times. The code was as before afterwards.

## What failed, and wrong guesses

- **Removing a uprobe takes 140 to 410 ms,** under a lock of the whole kernel, and a process that dies removes its own in turn. An agent with 30 VMs would have taken ten seconds to die.
  So a child holds the probes. `uprobe_multi` should be quicker, but Linux 6.1 lacks it.
- I expected a sample to cost 0.2 µs. It costs 0.6 to 1.2 (`BenchmarkBook`), since the kernel pins each page by itself. That is 0.15 CPU seconds for each GiB of VM at each end of a move,
  and four threads should need about 2 s before the first page of a 64 GiB VM, which was not run. Sending the hashes with the notes would spare the destination its half.
- The first scan of an RBD image failed, because the limit on opening a disk also ended its reader.
- One scan in about eight, on a loaded machine, missed one of 21 pages. The likely cause, which I could not confirm, is that a page under compaction shows as swapped out. A scan now reads
  such pages unless the process has swap. Its test asks for pages of every disk, and no longer for every page.
- Only considered: a table in the kernel, which could take no sample after a read, and would cost a long request more. A mapped table, whose faults would stall the agent's collector.
- A program on the kernel's fault handler was refused on this machine, so nothing here uses one.

## The stand-in

A stand-in with `fill.disk` reads 256 KiB at a time into four scattered pieces, through a function that is called as QEMU's is. Its text has longer identifiers, so that disk and heap both shrink 2.7 times under zstd.
It overwrites a tenth of the pages so soon that most samples are taken afterwards. Those are false notes, which a fill reads in vain and a dry run counts. The real guests had 0 to 6%.
Their runs of pages were shorter, at 12 to 38 KiB against 64.

## What is open

- Only a build that exports its block layer can be probed, as Debian's two do. Linux 6.1 was not run.
- A VM that arrives with some notes is not scanned, even if its last host had yet to do that. Notes that arrive name disks by their places, so plugging a disk in before those makes them false.
- A scan begins anew when the agent restarts. It finds nothing in a partition that is not aligned to 4 KiB.
