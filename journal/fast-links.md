# Fast links

**Decision.** A move gets a channel for every 6 Gb/s of its path, up to half the host's cores. That took `fast-links` (50 Gb/s) from
1.65 times its wire bound to 1.36. **The target of 1.2 was missed**: the machine that played both hosts and the switches ran short
of cores, and one VM's memory cannot be filled faster than about 34 Gb/s.

## The problem

A VM under 8 GiB had four channels whatever its path, and each channel is one thread at either end. Four carry 23 Gb/s at best,
and carried 13 in the scenario. The check of the whole memory after the move used the same four threads.

## More channels

These are single runs on a 32-vCPU EPYC VM with no other work, with TLS and random memory. The CPU time is the agents', and includes
the software interrupts that ran on their threads. The machine's own host may have been overloaded during the first row, which had
been 1.50 in an earlier run.

| Channels for each VM | Times the wire bound | Source, CPU s | Destinations, CPU s | All interrupts, CPU s | Silence p99, ms |
| --- | --- | --- | --- | --- | --- |
| 4, and 8 for the VM of 16 GiB, as before | 1.65 | 54 | 87 | 46 | 8.0 |
| **8** | 1.36 | 63 | 86 | 27 | 9.6 |
| 12 | 1.40 | 69 | 92 | 33 | 12.9 |
| 16 | 1.40 | 71 | 98 | 33 | 19.1 |

No run lost a packet. We had guessed that 12 would be best, with a margin for each thread. `BenchmarkFirstPass` shows why it is not.
It copies one VM over loopback with no limit, and counts the CPU time of both ends:

| Channels | 1 | 4 | 8 | 12 | 16 |
| --- | --- | --- | --- | --- | --- |
| Gb/s | 6.4 | 23 | 34 | 35 | 33 |
| CPU s for each GiB | 2.3 | 2.3 | 2.9 | 3.9 | 4.9 |

Beyond eight, the threads add only CPU time. Profiles of the lab put that time in two of the kernel's locks: each new page takes the lock of
its file's index, and each batch of pages takes the lock of the list that memory is reclaimed from. A drain gets past the first,
because the schedule runs two moves at once: together they carried about 42 Gb/s.

## Cores for each 10 Gb/s

With eight channels the drain sent 32.9 GiB. That is **2.2 cores at the source**, with its check of the whole memory, and **3.0 at the
destination** for each 10 Gb/s, on a machine that was three quarters busy. Without the lab's switches and the contention, both ends
together take 2.7, and the check about 0.3 more.

One profile of both agents, on a busy Xeon, divides their time like this. Interrupts, most of them the lab's switching, are a
sixth of the whole, and are counted in whichever part they fell on.

| Source | | Destination | |
| --- | --- | --- | --- |
| reading the pages | 9% | receiving from the socket | 8% |
| TLS and its copies | 10% | TLS and its copies | 14% |
| sending to the socket | 15% | allocating and filling pages | 19% |
| hashing, and the rest | 5% | reading back and hashing | 6% |
| the check of the whole memory | 7% | | |

## Smaller changes

- **BBR's pacing outlived BBR.** Where BBR is the host's default, a socket that changed to CUBIC after connecting still set a timer for
  each packet, which was about 3% of the samples. Sockets now change before they connect, and those samples are gone.
- **Send buffers were capped by `net.core.wmem_max`**, which is 208 KiB on most hosts, though not on ours. The agent now overrides it.
- A move's channels open together, and the check of the whole memory uses as many threads as the move had channels.
- Unmapping the destination's view no longer marks its pages as used: 48 CPU ms a GiB, where it was 63 to 73.

**Reading the source through a mapping** was measured and not kept. A first read and hash took 0.24 CPU s a GiB against 0.40 with `pread`,
and the check 0.12 against 0.28, but unmapping took 0.12. That would save about 6% of both ends' time, and only for VMs without
holes, since reading a hole through a mapping allocates it.

## What stands before 100 Gb/s

1. **Pages of 4 KiB at the destination.** One VM stops at about 34 Gb/s, so 100 needs three or more moves at once, or huge pages
   in the VM's memory file. The schedule does not know of that limit, and usually runs two.
2. **Cores**: at these rates, 14 to 22 at the source and 14 to 30 at the destination, taken from hosts that are running VMs. The
   cipher and its four copies are a quarter of that. TLS in the kernel or the network card would remove the copies, but Go's
   `crypto/tls` does not hand over its keys, and the kernels that we had were built without it.
3. **The fixed costs.** The first page leaves 0.35 to 0.5 s after the command, most of that spent watching how the VMs write, and the last
   check takes 0.1 to 0.5 s. For 32 GiB at 100 Gb/s, that is at least a sixth of the wire bound.
4. **The lab**, in which one machine's cores do the work of both hosts and of the switches. Separate machines with real links of
   50 Gb/s have not been tried.
