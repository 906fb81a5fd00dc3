# Moving a busy VM without losing its packets

**Decision.** Both hosts measure a moving VM's port, and the outcome gives its drops and longest wait. Agents keep their threads and
their connections off busy and pinned guests' cores. The lab runs its shapers off a busy VM's core.

**The problem** was [bug 68](bugs/bug-68-busy-vm-falls-behind.md): a stand-in under 45,000 requests a second lost tens of thousands in a move, which reported nothing.

**Method.** All runs had eight cores of a shared machine, whose 32 cores had a load average of 45 to 300. Versions alternated. The VM has 2 GiB, writes 300 MB/s
(zipf, a tenth of its memory), has two clients, and moves there and back over 10 Gb/s. The counts are sound, and the times are noisy.

## What each change gives

| 45,000 requests a second | Lost | Longest wait, ms |
| --- | --- | --- |
| 85a756e2 | 115,050 and 152,608 | 909 and 910 |
| All of Ferry's changes, with the old lab's steering | 103,884 and 97,100 | 1,835 and 1,914 |
| The new lab, with no placement by the agents | 0 and 0 | 10 and 21 |
| Everything | 0 and 0 | 10 and 28 |
| A prepared drain, 85a756e2 | 30,278 | 879 |
| A prepared drain, everything | 0 in six runs | **111, 84**, under 50, 8, 16 and 13 |

**In this scenario the whole gain is the lab's.** The stand-in carried each reply through four switch ports on its own core, which took it 30 µs here. So it
lost 58,253 requests with no move at all. It now spends about 12 µs. Its serving thread is real-time, so the agents' threads could not take its core.
We had expected their placement to matter here, and it did not.

The two long waits in prepared drains were at the port, and the outcomes gave them as 108 and 81 ms. The load average was 250, but so it was in some good runs. We did not find their cause.
At 60,000 a second, one run with 4 GiB lost nothing and waited 77 ms. The lab's clients could not keep up 80,000, so the VM's highest rate is not known.

The agents' placement matters to an ordinary thread, such as a vCPU. Here a VM of 1 GiB arrives beside a heavy writer that is pinned to one core:

| In each move | 85a756e2 | Threads kept off | And connections |
| --- | --- | --- | --- |
| Packets handled on that core, thousands | 23, 3, 2, 23, 21, 5 | 67, 24, 2, 2, 3, 24 | 1, 2, 2, 1, 1, 2 |
| The VM's threads waited for the core, s | 2.4, 1.5, 2.7, 3.3, 2.1, 1.6 | not run | 0.9, 0.7, 0.7, 1.0, 0.8, 1.7 |

For the second row the source also had a guest pinned to that core, since a lab's hosts share their cores. Without that guest, the waits hardly differed.

## The cost to drains

Fourteen VMs, of which two wrote 900 MB/s, drained on eight cores in 3.5 and 4.6 s at 85a756e2, in 3.7, 4.9 and 4.2 s without the placement, and in 3.7 and 4.7 s with it.

On two cores an agent is never confined. A drain of eight VMs there, with a wire bound of 1.9 s, took 20, 19 and 13 s at 85a756e2. It took 16 to 33 s (median 20, eight runs) just before
these changes (bcb76938), and 19 to 37 s (median 25, nine runs) after them. With the ports read a twentieth as often, it took 19 to 25 s in four runs. A larger drain took 36 and 31 s at 85a756e2, and 51 and 56 s after them. Other work crowded those cores, so
**a slowdown on two cores is likely, and its cause is not known.** Nothing was timed on 32 cores.

## The lab's lanes

A program on each NIC counts each sender's packets. Those of a VM that sends 8,000 a second detour to another core, their lane, before the first shaper.
They still wait in the same queues, and pages for the VM's own host may still land on its core, as with a real NIC. A review had rejected an earlier change for lacking both.

- **One lane for a VM** filled before the VM's core did. At 60,000 a second it lost 2,303 requests, none of them at a port. Each receiver now has its own lane.
- **Cores set aside for the switches** were not built, because large drains in the lab are limited by their cores.

## The agents' placement

An agent changes only its own affinity, so its death leaves nothing behind. A keeper is started with all the cores, or its guest would inherit the confinement.
For packets we rejected steering by flow and rewriting a NIC's masks, which change the host's settings. Each host instead reads `SO_INCOMING_CPU` of a new connection, and the source
dials again if either host objects. That choice is made once, so it does not follow a guest that changes its core.

## The port

- **Growing a port for a move loses frames.** A TAP lost 33 of 77,466 frames while its length was changed 100 times. So a port has its full length from the start.
- **65,536 frames were refused.** Linux 7.3 allows 32,767, which a port now holds. A domain's TAP keeps 16,384, to bound its memory ([bug 27](bugs/bug-27-queues-and-pauses-of-domains.md)).
- A stand-in's pause waits up to a second for its port to empty, as a guest's already waited for its TAP. We did not measure this or the longer port by itself.

## Measuring a wait

The agent reads the frames given and the frames taken every 5 ms, which needs nothing from a keeper or QEMU. The first version reported 1.5 s where clients saw 26 ms.
It read the frames given first, took later arrivals for a permanent offset, and so saw frames waiting for ever. With large frames that the kernel cuts up, the figure is too low.

## On a quiet machine

busy-vm, at 45,000 requests a second, alternated on a 32-vCPU EPYC machine that ran nothing else. Each commit ran in its own lab, so this includes the change to the lab.

| | 85a756e2 | 3846de88 |
| --- | --- | --- |
| Requests lost, of about 780,000 | 108,732, 110,342, 112,111 | 0, 0, 0 |
| Worst silence, ms | 52.4, 55.1, 60.3 | 6.8, 7.9, 7.3 |
| The two moves, s | 5.2 and 4.9 in each | 4.9 to 5.0, and 4.7 to 4.8 |
