# The results before 0.1

This entry is the page of results as it stood at commits 355ffb9 and 4f10028, with every run. It is not kept up to date, and several of the defects
that it names have been fixed since. [The results](../docs/results.md) are current, and [earlier runs](earlier-runs.md) go further back.

## At commit 355ffb9

These runs came after memory's hashes were keyed, and after compression, turns and maintenances were added. Where a figure below differs from one in a later section, this one is the newer.

| What | Target | Measured | Result |
| --- | --- | --- | --- |
| `rack-slice`, three runs of 355ffb9 in alternation with 4f10028 | wire ratio 1.25, and no slower | 1.22, 1.19, 1.23, against 1.15, 1.14, 1.17 | passes, but is **5% slower** |
| The same: silence p99, and the control's | within twice the control's | 7.5, 9.5, 7.7 ms, beside 2.3, 15.7, 2.8 | **missed in two runs**; 4f10028 had 6.2, 7.0, 8.2 beside 3.6, 3.2, 4.1 |
| [`thin-reflectors`](fabric-pace.md), three runs of 355ffb9 | routes within 500 ms | 257, 411, 244 ms at worst; the drain took 19.4 to 19.8 s, and was estimated at 22.5 to 23.5 | met |
| [`prepared-slice`](starved-vms.md), one run | wire ratio 0.3; each VM's policy | 0.49; slowdown 0.05 | policies met, **time missed** |
| [`fast-links`](keyed-hashes.md), three runs | wire ratio 1.2 | 1.45 to 1.50 | **missed**; keyed hashes cost 7% |
| [Four real guests](refreshing.md), 30 minutes after preparing: wire bytes over memory | 0.18 | 0.157 and 0.150, with guests that were short of CPU | met in the two runs that were completed |
| [The same, unprepared](encoding.md) | 0.45 | 0.497, 0.501, 0.495 | **missed** |
| The pause of an emulated guest of 512 MiB, and of 32 GiB | 8 and 12 ms | medians of 12.8 to 18.1, and 15.2 to 19.1 | **missed** |
| [A disk between moves](disks-between-moves.md), against plain QEMU | 95% | 89 to 119%, on a loaded machine | **not shown** |
| [The controller's simulation](../docs/simulation.md) | 10,000 runs | 7,763 were played on d903dfd, and none failed | **not finished** |

**Three fault tests with QEMU guests failed on an overloaded machine, and their causes are not mended.** All three passed on a quiet one.

- In one, a starved guest was given a frame twice, and so repeated a write. Its full receive ring probably came free just as QEMU stopped.
- In two, a guest with a disk lost requests outside any move, for up to 2 s. In one of those, that began as its disk was due to return to the direct path, for which QEMU flushes the image.

The full rack and the 4,000 agents have not been run again.

## Where things stood at commit 4f10028

| What | Target | Measured | Result |
| --- | --- | --- | --- |
| [Safety](#safety): one copy, identical memory, never lost | no violation | none in two recent soaks (8,735 moves, 1,108 faults), or in 1.5 million states of the handover | met |
| [Drain of 120 VMs](#the-latest-runs): silence | p99 20 ms; worst under 50 ms | median 3.9 to 4.0 ms; p99 6.0 to 6.8 ms; worst 7.5 ms | met |
| The same: wire ratio | 1.25; the goal is 1.1 | 1.15 to 1.16 | met, but not the goal |
| The same: requests lost | none | none | met |
| The same: routes reach 4,000 endpoints | 100 ms | 89 ms at worst | met |
| The same, [prepared ahead](preparation.md) | wire ratio 0.3; each VM's policy | 0.27 to 0.28; some VMs lost 0.51 of their write speed, where 0.3 is allowed | **slowdown missed in all three runs** |
| The same, [through switches with one queue](#the-latest-runs) | wire ratio 1.3; no request lost | 1.14 to 1.24; none lost | met |
| The same, [on an overloaded machine](earlier-runs.md#worse-runs-of-earlier-commits) | as for the plain drain | wire ratio up to 1.70; silence up to 114 ms; routes up to 377 ms | **missed** |
| [The same, with faults](#the-same-drain-with-faults) | wire ratio 1.6; silence under 50 ms | 1.18 to 1.40; worst silence 12 to 18 ms, and 77 ms once | **missed in one run of five** |
| [16 VMs that write heavily](#other-scenarios) | wire ratio 2.5; silence 30 ms | 2.12 to 2.24; 6.0 ms at worst | met |
| [One VM of 32 GiB](#other-scenarios) | wire ratio 1.25; silence 25 ms | 1.06 to 1.08; 4.7 to 10.7 ms | met |
| The same, [prepared ahead](refreshing.md) | wire ratio 0.3 | 0.10; 5.6 to 6.4 ms | met |
| [Handovers that run late](#the-latest-runs) | wire ratio 1.25 | 1.11 to 1.13 | met |
| [VMs with long bursts of writes](bursts.md) | never refused | drained in three runs of three | met |
| [300 small VMs](#the-latest-runs) | none: they are smaller than any real VM | 1.35 to 1.48; estimates 22 to 28% short | |
| [Links of 50 Gb/s](fast-links.md) | wire ratio 1.2 | 1.36, in one run | **missed** |
| [A fault during the pause](#faults-during-the-pause) | silence under 50 ms | 26.3 ms at worst | met |
| [1,200 VMs on 106 machines](#a-full-rack-on-separate-machines), at an earlier commit: time | 20 minutes | 12 min 10 s; no request lost | met |
| The same: silence and slowdown | each VM's policy | median 11.6 ms; worst 2,012 ms; 14 VMs slowed too much | **missed** |
| [4,000 real agents](#the-whole-fleet-on-separate-machines) start at once | 60 s beyond the wire | 41 to 50 s in all | met |
| The same: drains go on after each part of the fleet restarts | 30 s; every promise | 16 s at worst, and safety held; some routes were late, and up to 0.08% of requests were lost | **missed in part** |
| [1,200 routes at once](reflector.md#measured) reach 4,000 endpoints | 400 ms | 357 to 452 ms | **missed in three runs of six** |
| [Emulated QEMU guests](qemu.md#against-qemus-own-migration): worst silence | under 50 ms | 47 ms for one guest; 67 ms for eight | **missed for eight** |
| Real hardware | | | **[untested](#missed-emulated-or-untested)** |

## How it was measured

[The latest runs](#the-latest-runs) are of commit 6517a09. In the other sections, unless another commit is named, the runs are of commit 202095b. No run is left out: those of other commits, and the
comparison with the baseline (commit 459ba98), are in [the journal](earlier-runs.md). To repeat one, run
`sudo ./ferry lab run scenarios/NAME.yaml`.

- Every run has mutual TLS, random memory contents and a fresh seed.
- There were two machines, *EPYC* and *Xeon*. Both are 32-vCPU Firecracker VMs with 128 GiB and Linux 7.3. Each held the
  whole fleet, with its switches and clients, and ran nothing else, although its own host had other guests.
- Silences are in milliseconds. Beside them is **the control**: the same probe against a VM that did not move, which shows
  the machine's own noise.
- A cell with several figures has one for each run. Figures in **bold** miss their target.

## The latest runs

These are runs of commit 6517a09 on EPYC, with `--judge safety`. No run lost a request, and every VM kept its policy. The first two
scenarios alternated with commit 24f3bf8, from before the agent was restructured and the handover learnt to retry a pause.

| Scenario | Commit | Wire ratio | Silence p50 | Silence p99 | The control's p99 |
| --- | --- | --- | --- | --- | --- |
| `rack-slice` | 24f3bf8 | 1.19, 1.15, 1.15 | 4.5, 3.9, 4.2 | 11.2, 7.9, 6.9 | 8.8, 3.1, 3.3 |
| | 6517a09 | 1.15, 1.16, 1.16 | 3.9, 4.0, 3.9 | 6.0, 6.8, 6.3 | 3.5, 4.0, 3.1 |
| `sixteen-writers` | 24f3bf8 | 2.23, 2.15, 2.11 | 4.2, 3.8, 3.7 | 5.7, 5.1, 4.7 | 2.3, 53.0, 2.8 |
| | 6517a09 | 2.18, 2.20, 2.20 | 4.5, 4.2, 4.6 | 5.9, 5.0, 6.0 | 2.3, 3.8, 2.0 |
| `plain-switches`, six runs | 6517a09 | 1.14 to 1.15, and 1.24 once | 3.7 to 3.9 | 6.6 to 8.2, and 14.5 once | 2.4 to 4.4, and 9.0 once |
| `late-handover`, six runs | 6517a09 | 1.11 to 1.13 | 25.4 to 25.8 | 25.6 to 26.2 | 1.5 to 2.0 |
| `many-small`, six runs | 6517a09 | **1.35 to 1.48** | 4.2 to 5.0 | 9.8 to 14.9 | 2.9 to 8.0 |

The median silence of `sixteen-writers` is about 0.5 ms longer than it was. In `late-handover` the silence is the pause that is called off.

**Worse runs.** An earlier comparison, of 24f3bf8 with 25984c4, ran while the machine's own host was overloaded: its vCPUs waited 73 to
282 s in each round. `rack-slice` took **1.52, 1.40 and 1.39** times the wire bound before, and **1.61, 1.33 and 1.28** after. Its worst
silences were **52 to 80** ms before and **48 to 114** ms after, beside a control of 19 to 46 ms, and every run broke a VM's `max_slowdown`.
`sixteen-writers` took 2.18, **3.73 and 2.94** times the wire bound before, and **4.24**, 2.34 and 2.16 after. No request was lost.

## Draining a tenth of a rack

`rack-slice` drains 120 VMs with 42 GiB through a 13 Gb/s uplink, among 4,000 endpoints with 120,000 routes, while clients send 36,000
requests a second. The wire bound is 27.8 s. In every run all 120 VMs moved, and no request was lost or duplicated.

| Machine | Wire ratio | Seconds; estimate | Silence p50 | p99 | worst | The control's worst | Worst convergence |
| --- | --- | --- | --- | --- | --- | --- | --- |
| *the target* | 1.25 | within 15% | 8 | 20 | under 50 | | 100 |
| EPYC | 1.17 | 32.4; 29.7 | 4.0 | 7.8 | 7.9 | 5.8 | 89 |
| | 1.13 | 31.4; 29.7 | 3.7 | 8.3 | 9.6 | 3.6 | 81 |
| | 1.14 | 31.7; 29.7 | 4.0 | 8.3 | 9.4 | 3.1 | 86 |
| | 1.13 | 31.3; 29.6 | 3.8 | 7.7 | 10.1 | 2.9 | 73 |
| | 1.14 | 31.6; 29.6 | 3.8 | 7.2 | 25.5 | 5.0 | 81 |
| Xeon | 1.09 | 30.3; 29.6 | 3.4 | 16.9 | 16.9 | 10.5 | 60 |
| | 1.09 | 30.1; 29.6 | 3.3 | 5.5 | 11.2 | 3.3 | 52 |
| | 1.09 | 30.2; 29.6 | 3.4 | 6.0 | 6.5 | 3.3 | 57 |

All eight runs pass. Seven also meet the stricter goal of 10 ms at p99. Only those on Xeon meet the stricter goal of a wire ratio of 1.1.

### The same drain, with faults

`rack-slice-faults` crashes a destination, and kills the store's leader and the leading controller, during the drain. All 120 moves
committed in each of five runs. The VMs that were already on the crashed host died with it.

| wire ratio (target 1.6) | a move's worst silence | the control's worst | convergence, worst | verdict |
| --- | --- | --- | --- | --- |
| 1.19, 1.40, 1.18, 1.18, 1.18 | 12, **77**, 18, 15, 14 | 30, 30, 22, 20, 24 | 73, **548**, 95, 85, 81 | **the second fails** |

In the second run, the machine's vCPUs waited a total of 82 s for their own host, against 3 to 6 s in the other four. One VM
also lost **0.74** of its writes in one second of that run.

## Other scenarios

Every run passed, and none lost or duplicated a request.

| `sixteen-writers`: all 16 moved, none throttled | wire ratio (target 2.5) | worst silence (target 30) | the control's worst |
| --- | --- | --- | --- |
| EPYC | 2.24, 2.13, 2.17, 2.20, 2.24 | 6.0, 4.6, 5.7, 4.3, 4.6 | 2.4, 2.0, 2.4, 2.4, 2.5 |
| Xeon | 2.12 | 5.1 | 2.0 |

| `big-vm`: 32 GiB | wire ratio (limit 1.25) | silence (target 25) | the control's worst |
| --- | --- | --- | --- |
| EPYC | 1.06 in all five | 5.9, 6.6, 5.9, 5.9, 10.7 | 2.0, 3.7, 4.7, 1.8, 5.4 |
| Xeon | 1.08, 1.07 | 4.7, 4.9 | 4.8, 5.0 |

| | worst silence | also |
| --- | --- | --- |
| `faster-than-the-link`, EPYC | 3.8, 3.1, 2.7, 2.3, 3.2 | the control's worst 1.4 to 3.0; slowdown 0.52 to 0.53 of the 0.7 allowed; refusals in 1.35 and 0.28 s at most |
| `there-and-back`, EPYC | 4.6, 4.8, 4.1, 7.5, 4.7 | 60 moves; p50 3.2 to 3.4; the control's worst 4 to 56 |

The eleven scenarios in [the journal's entry on the schedule](schedule.md#what-the-scenarios-showed) also ran once
each on Xeon. All passed, and lost no request. Their worst silences were 3 to 16 ms, except for 22.5 ms in `swarm`, where the
control's was 1.7 ms.

## Faults during the pause

`make bench-faults` injects each of three faults into 20 moves. It ran once, on Xeon.

| fault | verdict | worst silence | the control's |
| --- | --- | --- | --- |
| the destination dies at `transferred` | pass | 26.3 | 3.0 |
| the source's agent freezes at `paused` | pass | 26.1 | 10.6 |
| the store's leader dies at `paused` | pass | 4.2 | 2.8 |

On four busy cores, at commit 640ead4, two of the three failed because of stalls that also hit the prober or the control
([journal](fault-testing.md)).

## CPU and memory

These were measured once each, on Xeon except for `fast-links`.

- **Filling a 10 Gb/s link** in `big-vm`, the sending agent used 1.6 cores (target 2) and the receiving agent 1.5 (target 4),
  not counting software interrupts. That is one profile of 3 s, at commit c03ab03. At 202095b they used **2.3** and 1.9
  cores, and no agent held more than 141 MiB.
- **At 50 Gb/s, cores are the limit.** `fast-links` took 1.36 times its wire bound in one run, where its target is 1.2. For each 10 Gb/s
  the sender used 2.2 cores and the receivers 3.0, and one VM moves at no more than about 34 Gb/s ([why](fast-links.md)).
- **Hot pages cost more.** In `sixteen-writers` the sender used 2.3 to 2.5 cores and the receiver 2.1. Those figures include
  software interrupts, which that measurement did not separate.
- **Planning** 1,200 VMs onto 3,960 hosts takes 0.52 to 0.53 s (three runs of `go test ./internal/controller/plan -bench .`).

## Silence against size

The chart shows the median silence on Xeon. The 32 GiB figure is from `big-vm`. The others are from `sizes`, which makes four
moves of each size and two of 16 GiB. One move of 4 GiB was silent for 6.8 ms.

```mermaid
xychart-beta
    title "Silence of one move"
    x-axis "memory" ["256 MiB", "1 GiB", "4 GiB", "16 GiB", "32 GiB"]
    y-axis "ms" 0 --> 6
    bar [2.8, 2.8, 3.4, 4.3, 4.7]
```

The part that grows with memory is the last scan for dirty pages. From 8 GiB up, a move uses one thread for every 2 GiB, up
to half the host's cores. By extrapolation, a VM of 64 GB would be silent for about 5 ms on 64 cores or 7 ms on 32, and its
move would take a minute. That was not run.

## A full rack, on separate machines

`full-rack --scale 0.04` ran once on 106 machines, at commit 23c1ebe, **which had the earlier handover**. All 1,200 VMs moved in
12 min 10 s, a wire ratio of 1.08. Promises 1 to 3 held, convergence took 398 ms at worst, and none of 137.8 million
requests was lost. The median pause was 7.4 ms, and the worst 19.9 ms.

**The run's verdict was still *fail*.** The median silence was 11.6 ms, but p99 was **1,001** ms and the worst **2,012** ms.
The control's median was 8.1 ms, and its worst 236 ms. Also, 14 VMs were slowed more than their policy allows.

Only 7 of the 10,920 long gaps contained a pause. On ten such machines, we traced gaps of up to a second to the machines' own
network: they occur with no Ferry running, and a plain UDP probe stalled in all 24 gaps of over 100 ms. The slowdown did not
recur there, and is unexplained.

**The full rack was not run again.** [Four slices of it](earlier-runs.md#slices-of-a-rack-on-separate-machines)
ran with the current, direct handover, and moved all their 90 or 120 VMs at a wire ratio of 1.08 to 1.10. **All four failed
on silence**, with worst cases of 56 to 260 ms, and three of them lost some requests. In the latest, at 202095b, the median
silence was 12.0 ms and the worst **257** ms, while the control's worst was 260 ms; **4** requests were lost, none of them in
a move.

**Real power cuts.** Installed on ten machines whose clocks were up to 12 minutes apart, Ferry finished three drains (250
VMs) through these faults:

- power cuts of destinations, of the store's leader and of the whole control plane;
- a partition from the store, and a one-way cut;
- paused hosts, slow disks, and a reflector that was replaced by an empty machine.

No VM ran twice, and none of 3.1 million confirmed writes was undone; the second drain's writes were not checked. The 32 VMs
that were already running on a host that lost power died with it. [The journal](separate-machines.md) has the
details, and the bugs that these runs found.

## The whole fleet, on separate machines

![The store sent 397 MB to start 1,000 hosts. It now sends 2.7 MB, and 11.5 MB for 3,900.](../docs/cold-start.svg)

To start a host, the store sends about 2.7 kB and answers 5 or 6 calls, in a fleet of any size. To repeat a point of the plot, run
`go test ./internal/agent -run WhatAHostCosts -v -hosts 1000`.

`whole-fleet` ran on 118 machines, with 4,000 real agents and 120,000 records. While twenty drains moved 1,200 VMs, the store, both reflectors and both controllers
lost power in turn, and then 1,000 agents were killed. These figures are from the two such runs with the present design. [The journal](whole-fleet.md) has every run, the worse ones too.

| What | Measured |
| --- | --- |
| Cold start, with 19 GB of tables | All agents were healthy after 41 to 50 s. The store kept its leader, and no session ended while it was catching up. |
| The drains were copying again | 16 s after the store came back, and 6 to 8 s after the controllers. The other two faults did not stop them. All 1,200 VMs moved. |
| One copy, identical memory, never lost, sequence order | Held. |
| Convergence | The median was 213 to 236 ms, and the worst **23 s**. |
| Requests lost, and silence | **0.03 to 0.08%** were lost, while the machines' own network dropped packets. The worst silence was **872 ms**. |
| `host list`, `history`, the page's calls | Under 0.5 s, 0.9 s and 1.2 s, whenever a controller led. |
| `vm list` | 0.9 to 1.9 s in an idle fleet, and up to **3.5 s** during the drains. |
| `drain --dry-run` | Under 0.2 s in an idle fleet. Up to **4.1 s** beside the twenty drains, and **16 s** while they were all being admitted. |
| An idle agent | 0.3% of a core. 45 MiB resident, of which 29 MiB is the program itself. An agent that had just moved VMs had up to **180 MiB**; since 6db3477 one falls back to 52 to 62 MiB within a minute, as measured on one machine. |

**The verdict was *fail*,** for the lost requests. Also, only 1,200 of the VMs were real. When all 120,000 were claimed anew after the store's restart,
as real ones would be, **that took 62 s, and routes lagged by up to 209 s**.

## Safety

| Check | Result |
| --- | --- |
| [Exhaustive exploration](handover.md#the-exploration) of the handover's state machines | 1.5 million states, with no violation. Retried pauses are explored with one fault at most, and not together with a hostile host. |
| The fault matrix, among the lab tests | 57 faults at 6 phases each, and 22 of them again with QEMU guests. |
| [Cuts that never heal](cuts.md), among the lab tests | 21 lasting cuts between hosts, controllers, reflectors and the store, one way or both. The drain and the power-off finish under each. |
| `ferry lab soak` | At bf37b17 and 30e97d0, with preparations: 4,163 moves under 536 faults, and 4,572 under 572, with no failed round. Earlier: 5,280 moves under 693 faults on one machine, and 5,828 under 730 on eight, with no safety violation. Four rounds failed through errors in the judge, and pass when judged again. |
| [Independent audits](audit.md) | The first found seven bugs and the third two, all since fixed. A fourth found a move that was wrongly refused. At c03ab03, the audit (140 faults) and a soak (1,187 moves under 144 faults) both passed. |

## Against others

- **[FRR](reflector.md#measured)**, as the route reflector of 4,000 endpoints, took 4.7 to 5.2 s to spread a burst of 1,200 moves.
  Ferry took 0.41 to 0.50 s.
- **[QEMU's own migration](qemu.md#against-qemus-own-migration)**, under emulation, lost requests in every tuning that moved
  a guest. Ferry lost none. Ferry's median silence was 39 to 43 ms, against 49 to 70 ms for QEMU's best tuning. Ferry moved
  eight guests in 6.6 s. QEMU took 7.7 s with its downtime limited, and 3.8 s with silences of 330 ms.

For racks of real size, [capacity.md](../docs/capacity.md) has the planner's estimates.

## Missed, emulated or untested

**Missed**

- `rack-slice-faults` failed in one run of five, and `rack-slice` fails whenever the machine's own host is overloaded.
- `prepared-slice` and `fast-links` miss their wire ratios.
- In the whole fleet, the leading controller once yielded three times in a minute, although nothing was cut off.
- On EPYC, `rack-slice` misses the goal of a wire ratio of 1.1.
- Among 4,000 real agents, routes were late, dry runs were slow, and a restart of the whole store is [far too costly](#the-whole-fleet-on-separate-machines).
- The full rack missed its limits on silence and slowdown.
- A burst of 1,200 routes does not always spread within 400 ms. On Xeon it took 430, 428 and 357 ms on links with no rate
  limit, and 389, 379 and 452 ms with two pairs of reflectors at 10 Gb/s.
- With eight QEMU guests, the worst silence was 67 ms, mostly because the emulator translates the guest's code again. QEMU's
  default settings also moved those guests sooner.
- `many-small` took 1.11 to 1.29 times its wire bound on a shared Xeon, and 1.44 on EPYC. One machine makes only
  [40 to 60 moves a second](small-vms.md), and estimates do not allow for that.
- For VMs that write in bursts, estimates are off by up to a quarter either way, and by more for a VM that is too young to have shown
  [its rhythm](bursts.md). Such a VM is refused if it is in a burst of over a second.

**Emulated**

- Except in the QEMU tests, VMs are stand-ins: processes with real memory on real TAP devices. None was larger than 32 GiB.
- Every figure for QEMU is from emulation. KVM and NFS are [tested](real-hosts.md) only on hosts that are themselves emulated.
- The lab's switches are the kernel's traffic shapers, and honour DSCP unless a scenario says otherwise. Their queues are
  deep, so [backing off from one queue](plain-switches.md) has not been tried with buffers that overflow.
- The lab touches memory before the moves need it, because these virtual machines are slow to supply fresh memory. Without that,
  `rack-slice` had a wire ratio of 1.48.
- The lab's power loss keeps writes that were not synced. Real power cuts were tried in only three drains, and were not aimed
  at any phase.

**Untested**

- Real hardware, and the full rack with the direct handover.
- A preparation that waits for hours. The longest wait was 25 minutes.
- systemd, KVM and NFS are tested only on emulated hosts.

**Judged more loosely than [the scenario format](../docs/scenarios.md) says** (see [the judge's rules](../docs/lab.md#how-the-judge-knows))

- A restart counts as a fault until the daemon is healthy.
- A destination that dies after reporting that it holds the whole VM counts as having committed.
- The check for leaked memory takes an agent's word for the spare copies that it keeps.
- If a source's agent is dead for good, no whole-memory check is made.

## What the fixes since 0.1.0 cost

These runs of 4cce483 and 0cf9636 alternated on one machine with 32 vCPUs. 0cf9636 has the first fixes of [the bugs](README.md#bugs), and not the later mends. The sections below are from before those fixes.

| Scenario | | 4cce483 | 0cf9636 |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio (limit 1.25) | **1.33**, 1.24, 1.25 | **1.46, 1.35**, and a run that ended **`partial`** |
| | Silence p99, ms (limit 20) | 12.7, 9.0, 15.9 | 18.9, 11.3 |
| | Worst convergence, ms (limit 100) | **176**, 96, **116** | 91, 96 |
| `sixteen-writers` | Wire ratio (limit 2.5) | **3.08, 2.51**, 2.38 | **2.84, 2.69, 2.59** |
| `faster-than-the-link` | Outcomes as expected | 3 of 3, with one slowdown **beyond its policy** | 3 of 3 |

**So a drain is about a tenth slower.** The likely cause is that each move now [reads its VM's memory once more](bugs/bug-15-missed-write-committed.md), but that was not measured by itself.
In the run that ended `partial`, with 91 of 120 VMs moved and slowdowns beyond their policies, the machine's vCPUs waited 380 s for their host. In the others they waited 3 to 52 s. No run of 4cce483 met such a wait,
so it is not known how that commit would have done. The runs that drained lost no request.

These later runs of 4cce483 and 675ab46 alternated in the same way. 675ab46 has the second round of fixes, and not the mends that followed their reviews.

| Scenario | | 4cce483 | 675ab46 |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio (limit 1.25) | **1.78**, 1.22, **1.27** | **1.40, 1.35, 1.95** |
| | Silence p99, ms (limit 20) | **21.0**, 8.2, 8.9 | 10.0, 9.3, 16.5 |
| | Worst convergence, ms (limit 100) | **105, 121, 107** | **105**, 89, **114** |
| `thin-reflectors-killed` | Worst convergence, ms (limit 500) | 293, 286, 328 | 327, 284, 344 |
| | The drain, s | 19.5, 20.3, 17.3 | 21.6, 20.1, 20.5 |
| `very-thin-link` | Worst convergence, ms (limit 500) | **1,715, 2,350, 2,467** | **813, 590, 855** |
| | The drain, s | 7.8, 9.1, 10.6 | 13.8, 14.8, 13.4 |

In the runs with the ratios 1.78 and 1.95, the vCPUs waited 150 and 136 s for their host, and in the others 7 to 39 s. No request was lost.

These runs of 4cce483 and bc55ff6 alternated too. bc55ff6 has the third round of fixes, and the mends that followed their reviews.

| Scenario | | 4cce483 | bc55ff6 |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio (limit 1.25) | **1.28, 1.55, 1.33** | **1.49, 1.43, 1.44** |
| | Silence p99, ms (limit 20) | 10.1, 13.8, 12.1 | 13.2, 9.8, 10.6 |
| | Worst convergence, ms (limit 100) | 89, **114**, 95 | **110, 116, 108** |
| `many-small` | Silence p99, ms (limit 15) | 13.1, **25.2, 18.1** | **22.8, 26.1, 28.7** |
| | The drain, s | 22.6, 29.8, 22.3 | 27.0, 27.7, 26.6 |
| `thin-reflectors` | Worst convergence, ms (limit 500) | 317, 252, 254 | 148, 166, 172 |
| | The drain, s | 17.2, 17.5, 18.9 | 21.6, 20.9, 20.1 |
| `very-thin-link` | Worst convergence, ms (limit 500) | **1,818, 4,691, 2,235** | 209, 198, 223 |
| | The drain, s | 10.1, 7.8, 9.2 | 14.8, 14.6, 14.7 |

**So drains on fast links are a tenth to a fifth slower, and small VMs are silent for longer,** probably because their pauses now [read their whole memory](bugs/bug-15-missed-write-committed.md).
bc55ff6 kept every promise and lost no request in all twelve runs. In the second run of 4cce483 the vCPUs waited 138 s for their host, and in the others 13 to 72 s.

The last runs alternated 4cce483 with 820178a, which lacks only a few small fixes of the controller.

| Scenario | | 4cce483 | 820178a |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio (limit 1.25) | **`partial`**, 1.21, 1.23 | **`partial`, 1.35, 1.38** |
| | Silence p99, ms (limit 20) | **109**, 9.7, 7.2 | **102**, 7.5, 18.8 |
| | Worst convergence, ms (limit 100) | **274**, 97, **105** | **293**, 96, **105** |
| `prepared-slice` | The drain, s | **`partial`**, 10.0, 10.2 | 12.4, 12.3, 12.1 |
| | Silence p99, ms | 128, 13.1, 18.5 | 10.1, 18.2, 21.5 |
| `rack-slice-faults` | Wire ratio | not finished, 1.27, 1.27 | 1.44, 1.42, 1.39 |
| | Requests lost to its faults, in thousands | not finished, 51, 54 | 78, 97, 58 |

**So all the fixes together make a drain about an eighth slower, and a prepared one a fifth.** In the first run of each commit the vCPUs waited 1,638 and 732 s for their host, and in the others 5 to 8 s.
The drains that ended `partial` also broke their limits on silence and slowdown. No run without faults lost a request. The judge put the losses of `rack-slice-faults` down to its faults; why 820178a lost more was not studied.

## One machine

These runs had a quiet machine with 32 vCPUs to themselves, and fresh seeds. To repeat one, run `sudo ./ferry lab run scenarios/NAME.yaml`.

`rack-slice` drains 120 VMs with 42 GiB among 4,000 endpoints, under 36,000 requests a second. No run lost a request. Each row of a newer commit alternated with the row of 4f10028 above it.

| Commit | Wire ratio (limit 1.25) | Silence p50, ms | p99 (limit 20) | The control's p99 | Worst convergence, ms (limit 100) |
| --- | --- | --- | --- | --- | --- |
| 4f10028 | 1.15, 1.14, 1.16 | 3.7, 3.5, 3.9 | 6.8, 5.9, 7.1 | 2.6, 3.3, 3.8 | 76, 99, 88 |
| 257d961 | 1.20, 1.20, 1.23 | 3.9, 4.0, 4.0 | 7.7, 9.1, 7.4 | 5.3, 2.8, 3.1 | 96, **106**, **105** |
| 4f10028 | 1.16, 1.16, 1.21 | 3.8, 3.8, 4.1 | 6.3, 11.9, 10.2 | 2.9, 63.2, 11.2 | 86, 79, 93 |
| 0fc7617 | 1.24, 1.22, **1.29** | 4.3, 4.2, 4.6 | 10.0, 8.0, 16.1 | 3.5, 5.0, 3.3 | **132, 155, 157** |

**So `rack-slice` is about 6% slower than at 4f10028, and its routes are later.** [Keyed hashes](keyed-hashes.md) cost processor time, which this machine lacks, and
[the reflector's window](fabric-pace.md#what-the-window-costs-a-fast-link) costs convergence. The rule that made the last row's routes so late has since been narrowed.
The final code has run only on a faster machine, a Xeon, where it passed twice, around one run of 4f10028: wire ratios of 1.11 and 1.12 against 1.08, and worst convergence of 55 and 53 ms against 48.
Its silence p99 there was 17.7 and 13.0 ms against 4.7, and its worst 31 ms, beside controls of 10, 33 and 10 ms.
On a slower or overloaded host the wire ratio was **1.26 to 1.49**. The baseline, commit 459ba98, was [not run again](earlier-runs.md#the-baseline-against-202095b).

| What | Commit | Target | Measured |
| --- | --- | --- | --- |
| [`prepared-slice`](starved-vms.md) | 257d961 | wire ratio 0.3; each VM's policy | **0.38, 0.38, 0.39**, against an estimate of 0.15; slowdown 0.08 at worst; silence p99 12 to 16 ms |
| [`thin-reflectors`](fabric-pace.md) | 0fc7617 | routes within 500 ms | 206, 210, 251 ms at worst |
| `sixteen-writers`; `big-vm`, of 32 GiB | 0fc7617 | their limits | both pass, with silences of 6.5 and 6.4 ms at worst |
| `rack-slice-faults` | 0fc7617 | its limits | passes, at a wire ratio of 1.31 |
| [`fast-links`](keyed-hashes.md), 50 Gb/s | before 355ffb9 | wire ratio 1.2 | **1.45 to 1.50** |
| [Four real guests](refreshing.md), 30 minutes after preparing: wire bytes over memory | before 355ffb9 | 0.18 | 0.157, 0.150, with guests that were short of CPU |
| [The same, unprepared](encoding.md) | before 355ffb9 | 0.45 | **0.497, 0.501, 0.495** |

These ran on smaller or busier machines.

| What | Target | Measured |
| --- | --- | --- |
| A guest's disk between moves, against plain QEMU: four loads of `make bench-disk` | 95% | 100, 100, 95, 100%. While moving or prepared: 32, 36, 38, 104%. On 4 ms storage a switch between the two silenced the guest for **86 ms**. |
| One TCP flow, against a Linux bridge with VXLAN: `make bench-network` | 90% | **79**, 102, 98%. In the first run the bridge itself ranged from 6.5 to 11.9 Gb/s. |
| [The pause of an emulated guest](guest-pause.md) of 512 MiB, and of 32 GiB | 8 and 12 ms | medians of **12 to 14**, and **19 to 73**, on crowded cores |
| An endpoint's memory with 120,000 routes, against 4f10028 | within 10% | 6% more, or **12%** with the program's own pages |
| A preparation of a small rack that waits for two hours, under churn | no failure | The drain then took 0.9 s. No agent held more than 95 MiB. |

## The page as it stood before 0.2

### Earlier figures

These have not been measured since. The first table is from a quiet machine with 32 vCPUs.

| What | Commit | Target | Measured |
| --- | --- | --- | --- |
| [`thin-reflectors`](fabric-pace.md) | 0fc7617 | routes within 500 ms | 206, 210, 251 ms at worst |
| `sixteen-writers`; `big-vm`, of 32 GiB | 0fc7617 | their limits | both pass, with silences of 6.5 and 6.4 ms at worst |
| `rack-slice-faults` | 0fc7617 | its limits | passes, at a wire ratio of 1.31 |
| [Four real guests](refreshing.md), 30 minutes after preparing: wire bytes over memory | before 355ffb9 | 0.18 | 0.157, 0.150, with guests that were short of CPU |
| [The same, unprepared](encoding.md) | before 355ffb9 | 0.45 | **0.497, 0.501, 0.495** |

These ran on smaller or busier machines.

| What | Target | Measured |
| --- | --- | --- |
| A guest's disk between moves, against plain QEMU: four loads of `make bench-disk` | 95% | 100, 100, 95, 100%. While moving or prepared: 32, 36, 38, 104%. On 4 ms storage a switch between the two silenced the guest for **86 ms**. |
| One TCP flow, against a Linux bridge with VXLAN: `make bench-network` | 90% | **79**, 102, 98%. In the first run the bridge itself ranged from 6.5 to 11.9 Gb/s. |
| [The pause of an emulated guest](guest-pause.md) of 512 MiB, and of 32 GiB | 8 and 12 ms | medians of **12 to 14**, and **19 to 73**, on crowded cores |
| An endpoint's memory with 120,000 routes, against 4f10028 | within 10% | 6% more, or **12%** with the program's own pages |
| A preparation of a small rack that waits for two hours, under churn | no failure | The drain then took 0.9 s. No agent held more than 95 MiB. |

### A whole maintenance, on 110 machines

A rack of 1,200 VMs was scheduled, prepared, drained through a power cut and the loss of the store's leader, powered off and brought home, among 4,000 real agents.
The VMs had half their memory, and links ran at 0.06 of their rates. [The journal](rack-maintenance.md) has both runs in full.

| | Target | First run | Second run |
| --- | --- | --- | --- |
| One copy, identical memory, never lost; requests lost | held; none | held; none | held; none |
| Wire ratio; seconds, and their estimate | 0.4; within 25% | 0.33; 73.5, 75.7 | 0.34; 76.5, **187** |
| Worst convergence | 500 ms | **47 s**, from a defect that was then fixed | **880 ms** |
| Worst silence of a move, and the control's | 50 ms | **133**, 102 | **185**, 118 |
| Slowdowns beyond a VM's policy | none | **73** | **109** |
| Slowest dry run | 3 s | **3.4 s** | 2.9 s |
| Moves go on after the whole store restarts | 30 s | 20 s | 26 s |
| VMs brought home | 1,200 | 1,200 | **1,199** |

These machines' network stalls by itself, but a plain probe explained only about two thirds of the long gaps.

### Safety

| Check, at commit 1cb0e79 | Result |
| --- | --- |
| [The controller's simulation](../docs/simulation.md) | A million steps, with no wrong answer. |
| [A soak](release-checks.md#the-soak): 23,477 moves under 3,040 faults | No second copy, wrong memory or lost VM. **Five of 166 rounds failed** on lost requests or on an answer. The lab was at fault in one, and its judge in four, [whose guests were late for a reason that is not proved](bugs/bug-67-failed-soak-rounds.md). |
| [The independent audit](release-checks.md#the-audit): 851 moves under 717 faults | No second copy, wrong memory or lost write. **One QEMU guest stopped answering for good** after its host was frozen, and the cause is not known. |

On [hosts that are emulated](real-hosts.md), with systemd, KVM and NFS, three libvirt domains were drained and brought home ten times, with no ping lost and no byte wrong.

Independent reviews of 4cce483 then found [68 groups of bugs](README.md#bugs), among them lost VMs, lost writes and second copies. [The README](../docs/known-issues.md) lists those that are
still open, and [the audit's results](audit-results.md) say which promises have been checked since. [The long checks were run again](later-long-checks.md) at 47fa017a. **Twelve of the simulation's 10,000 runs failed,** which showed three bugs and two wrong rules, all since fixed. The first 1,000 runs then passed; the rest were not repeated.
A soak of 5,168 moves under 665 faults found no second copy or wrong memory, and **two of its 37 rounds failed** on lost replies.

### Against others

These are from earlier commits.

- **[FRR](reflector.md#measured)**, as the route reflector of 4,000 endpoints, took 4.7 to 5.2 s to spread a burst of 1,200 moves. Ferry took 0.41 to 0.50 s.
- **[QEMU's own migration](qemu.md#against-qemus-own-migration)**, under emulation, lost requests in every tuning that moved a guest, and Ferry lost none. Ferry's median silence was
  39 to 43 ms, against 49 to 70 ms for QEMU's best tuning. Ferry moved eight guests in 6.6 s. QEMU took 7.7 s with its downtime limited, and 3.8 s with silences of 330 ms.
- **[`virsh migrate`](libvirt.md#when-to-choose-each-engine)** has not been compared properly, because that needs a machine with KVM.

