# What held the drain back, in turn

Each entry is what limited `rack-slice` once the one before was gone. These are single runs on a shared 32-vCPU VM while
other work used from 2 to 12 of its cores, so they show causes and prove no gain. [The results](../docs/results.md) has the alternating runs.

| | times the wire bound | silence p50 / p99, ms | convergence p50 / worst, ms |
| --- | --- | --- | --- |
| [the baseline](baseline.md): one move at a time | 1.96 | 6.1 / 26 | / 66 |
| a [schedule](schedule.md) that fills the uplink, beside 5 busy cores | 2.22 | 9.8 / 79 | 62 / 141 |
| 1. a CPU weight for each node | 1.38 | 10.4 / 149 | 97 / 195 |
| 2. the direct handover | 1.48 | 4.6 / 242 | 80 / 170 |
| 3. memory touched beforehand | 1.17 | 5.8 / 23 | 84 / 175 |

## 1. All the daemons had the CPU weight of one VM

A better schedule made the drain slower, and hot VMs failed to converge with agents that used under two cores. Each
keeper starts a session, so with the kernel's autogroups every VM had a weight of its own, while the agents, the store
and 4,000 endpoints shared the lab's. Each node now has a session, and agents ask for a larger weight and short time
slices (package `priority`). `sixteen-writers` went from not finishing to 2.38 times its bound, though the other
work fell from 7 cores to 5 between those runs.

## 2. The ledger was half of the pause

Medians, in ms, on `rack-slice` with memories of three eighths the size:

| | stop | last pages | commit | until the source hears that it runs | no copy ran |
| --- | --- | --- | --- | --- | --- |
| the ledger's commit | 0.7 | 0.6 | 4.3 | 9.7 | 7.4 |
| direct | 0.7 | 0.6 | 3.2 | 6.2 | 4.0 |

The two commits are not the same thing: the first is the swap alone, and the second is all from the last page sent to
the destination's word, with the pages' flight and their check. See [the handover](handover.md). What is left is about
a dozen wakings of a thread, at 0.2 to 0.3 ms each on this machine.

## 3. Memory that the machine had never touched

The first 15 s of the drain ran at a third of the rate, and VMs that were not moving fell silent for 450 ms. The
destinations' time was in the kernel's page allocator. This machine is a VM whose host supplies a page when it is first
touched, and takes back what lies free: eight threads filled used memory at 13 GB/s, and untouched memory at 0.87 GB/s,
half of the uplink. Later moves were fine, because they reuse what sources have freed.

The guess was that Ferry should allocate further ahead, on more threads. That cannot help, since the limit is the
host's and not a thread's. A real host has no such limit, so the lab now touches the memory that the moves will need
before the run begins. Freed all at once, it was taken back before `big-vm` had used it (1.33 times the bound), so the
lab frees it as the copies grow (1.18). **On a host that is itself such a VM, Ferry is as slow as it was before this step.**

## 4. The reflectors waited for a CPU

With the drain at full speed, routes took 80 ms to spread where they take 26 ms at most on an idle machine. Reflectors
and endpoints now run with the agents' priority: 82 / 154 ms became 37 / 83 ms. Over a quarter of a reflector's time
then went on interrupts for steering packets on a cable with no queue; without that, 31 / 58 ms.

On an EPYC machine the worst is still over 100 ms. The guess was that the second copy of each route takes the endpoints'
cores from the first. Holding second copies back for 50 ms, in three alternating runs, took the median from 59, 60, 60
to 56, 52, 51 ms and left the worst where it was: 106, 130, 114 against 100, 116, 123. It would cost 50 ms whenever a
reflector is down, so it was not kept.

## What is left: the machine

`rack-slice` keeps about 23 cores busy. Seven to ten of them are software interrupts, half of that the interrupts that
steer the lab's packets, which cost over 10 µs each in a nested VM. Three ways around that were tried, once each:

| steering | interrupt time, cores | silence p50, ms | packets that the lab reordered |
| --- | --- | --- | --- |
| every packet, to any CPU | 7.7 | 8.4 | 164 |
| to four CPUs | 4.3 | 8.6 | 179 |
| pages only | 4.5 and 9.0 | 8.7 and 8.3 | 3,838 and 3,768 |
| none | 3.7 | 6.5 | 2,660 |

No steering is quickest, and makes the lab reorder tenants' packets by itself. It stays as it was.

The worst silences are no longer pauses. A profile of every CPU shows them to be of two kinds: a vCPU that its own host
does not run for 25 to 100 ms, and another program's long stay in a kernel that is not preemptible (one `cp` held a CPU
for 430 ms, mostly zeroing untouched pages). They strike VMs that stay as well as VMs that move.

VMs' writers also wait for a CPU now and then, and one that may not be slowed at all can then miss its policy by a
hundredth or two. The guess was that they wait behind the daemons' larger weight. Giving them the daemons' short time
slices changed nothing in three alternating runs (worst slowdown 0.05, 0.04, 0.03 without; 0.04, 0.04, 0.08 with), and
was not kept.
