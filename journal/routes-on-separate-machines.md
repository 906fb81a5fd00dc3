# Routes on separate machines

**The question.** Do routes reach 4,000 real agents within 500 ms over a real network, while several racks drain?

One machine cannot say. Its modelled hosts share a table in each rack, install nothing in a kernel, and are reached without a network. There the worst route of ten racks took 235 to 323 ms.
[On 110 machines](rack-maintenance.md), before the reflector's window subtracted the base round trip, the worst took 880 ms.

**The answer is yes for the 3,600 agents whose machines had CPU to spare, and no for the draining racks' own.** The run as a whole fails the promise, and it is a single run.

## The runs

[separate-racks](../scenarios/separate-racks.yaml) ran at 77185cb2 on 112 virtual machines: one for each rack of 40 agents, and 12 for services. Their network is a tunnel on their own cores, and their processors
differ by up to a factor of two. The ten racks with VMs had 8 cores each.

| Run | Other racks' cores; VMs | Result |
| --- | --- | --- |
| 1 | 2; 600 | Abandoned. A machine with 80 moving VMs had no idle time, and its agents stopped answering. |
| 2 | 2; 200 | Both drains finished. Convergence: median 1,155 ms, worst 3,895. A plain probe saw 658,000 stalls, and one source machine was cut off for seconds at a time. |
| 3 | 6; 200 | Both drains finished. Convergence: median 266 ms, worst 4,981. The probe saw 40,000 stalls. |

Two cores for a rack was a wrong guess, from an idle agent's cost. The lab's reader of the kernels' tables takes up to a core, and the machine's own services take about half of one.

| Run 3 | Five racks | Five racks, prepared |
| --- | --- | --- |
| Seconds, and their estimate | 35.9, 18.9 | 29.6, **6.0** |
| Convergence: median, worst | 111, **1,305** ms | **934, 4,981** ms |
| Moves with a late route | 14 of 100 | 71 of 106 |

The report counts a late route once for each machine. **All 138 were at seven of the ten machines that had VMs,** whose idle time fell to between 0 and 19% as they drained. None was at the other 90 racks, or at the 300 simulated endpoints.
Each of those machines plays 40 hosts and 20 moves at once, and answers 20,000 probes a second. The lab's reader shares those cores, and stamps a route when it sees it, so we cannot say how much of the delay was the agents'.
Nor does this explain the earlier 880 ms, although 56 of that run's late routes were also at one machine.

One copy, identical memory and never lost held in runs 2 and 3. Clients lost 2.5 and 2.7% of their requests. Every run of lost requests lay beside a stall of the plain probe.

## What else they found

- **An idle supervisor took 3.5% of a core.** It waited in twenty slices, as a keeper must, and so woke 80 times a second. It now wakes four times.
- **A prepared drain on saturated hosts is no shorter than an unprepared one.** It sent 184 MiB where 20 were expected, and throttled 48 VMs.

The next run should give each draining host a machine of its own.
