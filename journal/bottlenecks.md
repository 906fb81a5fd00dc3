# What held the drain back, in turn

**Finding.** Seven causes, removed one after another, took the drain of `rack-slice` from about twice its wire bound to about
1.15 times, and its median silence to about 4 ms. Most were about CPU scheduling, and two were faults of the lab or its
machine, not of Ferry.

Each section describes what limited `rack-slice` once the cause before it was gone. These are single runs on a shared 32-vCPU
VM while other work used from 2 to 12 of its cores, so they show causes, but do not prove a gain.
[The results](../docs/results.md) and [the earlier runs](earlier-runs.md) have the alternating runs.

| | times the wire bound | silence p50 / p99, ms | convergence p50 / worst, ms |
| --- | --- | --- | --- |
| [the baseline](baseline.md), 459ba98: one move at a time | 1.96 | 6.1 / 26 | / 66 |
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

The table gives medians, in ms, on `rack-slice` with memories of three eighths the size:

| | stop | last pages | commit | until the source hears that it runs | no copy ran |
| --- | --- | --- | --- | --- | --- |
| the ledger's commit | 0.7 | 0.6 | 4.3 | 9.7 | 7.4 |
| direct | 0.7 | 0.6 | 3.2 | 6.2 | 4.0 |

The two commits are not the same thing: the first is only the write to the ledger. The second runs from the last page sent
until the destination's answer, and includes the pages' time on the wire and their check. See [the handover](handover.md).
What is left is about a dozen thread wake-ups, at 0.2 to 0.3 ms each on this machine.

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

## 5. The lab woke a CPU for every packet

`rack-slice` kept about 23 cores busy. Seven to ten of them were software interrupts, half of that the interrupts that
steer the lab's packets, which cost over 10 µs each in a nested VM. We tried three ways around that, once each.

| steering | interrupt time, cores | silence p50, ms | packets that the lab reordered |
| --- | --- | --- | --- |
| every packet by its flow, to any CPU | 7.7 | 8.4 | 164 |
| to four CPUs | 4.3 | 8.6 | 179 |
| pages only | 4.5 and 9.0 | 8.7 and 8.3 | 3,838 and 3,768 |
| none | 3.7 | 6.5 | 2,660 |

That looked like a choice between speed and order, and it was not. Without steering a packet is delivered by whichever CPU
runs the queue. What is wanted is the CPU that *sent* it, and a packet keeps its hash from hop to hop. So a few instructions
of eBPF now stamp each small packet with the hash that picks its sender's CPU (c1adf17). On `rack-slice` with three
eighths of the memory, one run each, interrupts fell from 10.9 cores to 6.8 and the median silence from 5.6 to 4.0 ms.
The price is that a sender which changes CPU can overtake itself: on EPYC about 400 replies of 1.8 million, where it was 50.

This made the lab cheaper to run, but did not improve Ferry: a real switch uses none of its hosts' CPU time.

## 6. Four channels took turns at one lock

Hot VMs' last pages took up to 18 ms on EPYC, since their passes stopped shrinking. A hot pass is scattered single pages, and
the destination wrote each with `pwrite`, which holds the file's lock: 4 µs a page, at 280,000 pages a second. We had
suspected the source's scattered reads, but those take no lock. Pages that are already there are now replaced through a
mapping (222ac5e), and when passes stop shrinking above 3 ms, the stop rule tries eight more instead of two (117b90f).

The table shows three alternating runs on a quiet machine, before and after this step and the previous one together (8883697, 117b90f).

| | times the wire bound | last pages, worst, ms | silence p50 | p99 |
| --- | --- | --- | --- | --- |
| `rack-slice`, before | 1.30, 1.16, 1.22 | 16.3, 17.6, 13.3 | 6.5, 6.3, 5.9 | 19.3, 21.3, 15.8 |
| after | 1.13, 1.14, 1.13 | 5.6, 5.2, 4.7 | 5.2, 5.7, 5.3 | 13.0, 22.1, 13.9 |
| `sixteen-writers`, before | 2.36, 2.35, 2.32 | 8.3, 20.6, 11.5 | 6.1, 6.5, 6.4 | 10.6, 44, 54 |
| after | 2.17, 2.15, 2.20 | 2.8, 2.6, 3.8 | 4.4, 4.8, 4.6 | 6.1, 6.5, 7.8 |

## 7. A large weight does not make a thread run

The slowest pauses were now of quiet VMs, with 10 to 20 ms in the commit. A trace of the scheduler showed agents' threads
runnable and waiting for over 2 ms a thousand times a second, two thirds of those while some CPU was idle. Nearly all had been
preempted, and whoever gets a core from a heavy thread keeps it until the next tick, 4 ms later.

So an agent now runs at real-time priority for 20 ms after any pass that is short enough to be the last (00984e2). Both ends
see the passes, so nothing was added to the protocol. The agent may do so for only three tenths of the time, so that the VMs
of a small host still get to run. The table shows three alternating runs on a quiet machine (117b90f, 00984e2), in ms.

| | stop, p50 / p90 | last pages | commit | until the source hears that it runs | silence p50 | convergence, worst |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.6 / 1.1 to 1.8 | 0.8 to 1.0 / 2.0 to 3.2 | 2.4 to 2.8 / 4.3 to 5.7 | 5.4 to 6.4 / 9.1 to 11.2 | 6.4, 6.1, 5.4 | 114, 101, 98 |
| after | 0.6 / 0.8 to 0.9 | 0.5 / 0.9 to 1.0 | 1.8 / 2.6 to 2.7 | 3.7 to 3.8 / 5.2 to 5.9 | 3.6, 3.8, 4.0 | 90, 78, 98 |

The gain in the last column comes from another change (0343903). A route that came during a sweep waited for the second
copies of the route before it. Holding those back, in step 4, had only moved the wait. Now a new route interrupts them.

Other priorities were tried on the smaller `rack-slice`, on 24 cores, once each:

| | times the wire bound | silence p50 / p99 | gaps over 18 ms, of any VM | convergence, worst |
| --- | --- | --- | --- | --- |
| as it is | 1.27 | 3.4 / 7.3 | 5 | 87 |
| agents at the VMs' weight | 1.44 | 3.4 / 11.8 | 1 | 65 |
| reflectors and endpoints too | 1.31 | 3.5 / 9.7 | 0 | 106 |
| stand-ins answer from an ordinary thread, with short slices | 1.19 | 7.2 / 27.6 | 196 | 60 |

## What is left: the machine

The worst silences are no longer pauses. In four of the six runs of step 7, on both commits, VMs that were not paused fell
silent for 45 to 60 ms. Sampling every CPU of the other machine 250 times a second shows two causes. Its own host stops
single vCPUs, idle ones too, for 20 to 44 ms, eight times in one drain. And another program can stay long in a kernel that is
not preemptible: one `cp` held a CPU for 430 ms. A real-time thread wakes on the CPU that it last ran on, so either cause
stalls a few VMs. An ordinary thread would move to another CPU, but the last row above is what that costs. So a stand-in's
writers now answer a frame that has waited for half a millisecond, as another vCPU of a real guest would (563bb65). That
changes the lab's guest, and not Ferry. In the next five runs the worst silence was 10 ms. The control VM has no writers, and
so no such protection. The prober's own stalls then failed four runs in eleven of `rack-slice-faults`, so two threads on
different cores now take turns at its ticks (e208563). In three alternating runs, one failed that way without them and none
with them. Their p99 was 12 to 14 ms with them, and 8.5, 11.7 and 42 without; a trial of whether they add to it fell on an
overloaded host, and showed nothing.

When that host is overloaded, and vCPUs wait for it 230 to 810 s in a run, the drain takes 2 to 5 times its bound or misses
its deadline. That spoiled two trials of overbooking the links by 1.6 behind deeper queues; its one quiet run took 1.13 times
the bound, so it was dropped. Of the 3.5 s over the bound, about 1.1 s is pages sent again, 0.7 framing and tenants, 0.7 the
profile and the last check, and the rest gaps.

VMs' writers also wait for a CPU now and then, and on 24 cores one that may not be slowed at all can miss its policy. Giving them the
daemons' short time slices changed nothing in three alternating runs (worst slowdown 0.05, 0.04, 0.03 without; 0.04, 0.04, 0.08 with).
Part of those figures was the measure: it counted as lost the writes that a stand-in was about to make (fixed in d6ef717).
