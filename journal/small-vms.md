# Hundreds of small VMs

**Decision.** The schedule has no rule for small VMs. It had one for a while, which granted a move with under 150 ms to send its whole path
ahead of time. That rule [was deleted](#deleted-at-real-sizes), because no real VM is so small.

**The problem.** [many-small](../scenarios/many-small.yaml) took 1.29 times its wire bound, and 240 VMs of 64 MiB out of forty hosts took over twice theirs.

The hosts' logs showed that setting a move up was not the cause: a staged move waited about 500 ms for its share. The uplink carried 2,330 MB/s while VMs of
128 MiB moved, and 1,650 MB/s with those of 64 MiB. Such a copy needs 55 ms, and took about 100. Only three were in flight, because each was granted when
the controller had heard that the one before was ending. Forty sources also launched 160 copies at once, which then took 700 ms each.

## Results

Times are multiples of the wire bound, with the estimate's error in brackets. The Xeon was shared with other work, at a load of 20 to 100 on 32 cores, and that
decides much. The EPYC ran nothing else, and the runs alternated. One round in which its own host was overloaded is left out: all figures were then up to twice as bad.

| | before | after |
| --- | --- | --- |
| many-small, Xeon | 1.29, 1.26 | 1.13 (-7%), 1.11 (-6%), 1.29 (-19%), and 1.51 at a load of 130 |
| many-small, EPYC | not run | 1.45, 1.43 (-27%) |
| small-out-of-forty (240 VMs of 64 MiB on forty hosts), Xeon | 2.10 | 1.14 (-7%), 1.35, 1.39 (-22%) |
| small-out-of-forty, EPYC | 2.25, and 3.78 on a somewhat overloaded host | 1.48, 1.45 (-26%) |
| small-into-one (the same, into one host), Xeon | 1.31 | 1.09 (-1%) |
| 300 VMs of 16 MiB, EPYC | not run | 3.9, 4.1 (-70%) |

The aims of 1.15, and of an estimate within 15%, are thus met in the Xeon's calmer moments and missed on the EPYC. More moves in flight cost some silence: many-small's median
went from 2.8 to 3.6 ms, and its p99 from 6.6 to between 10 and 19 ms, where the scenario allows 15.

## The limit that is left

With VMs of 16 MiB a whole lab makes 40 to 60 moves a second. Staging then takes up to a second, and settling 200 ms. The cause has not been found, and the estimate
does not allow for it. It has not been measured on separate machines.

| Suspect | Trial, with 200 VMs of 16 MiB, which took 2.9 and 3.2 times their bound | Result |
| --- | --- | --- |
| The store's disk | The lab's files in memory | 3.2 |
| The kernel's lock on network devices, which all the hosts of a lab share. Deleting a TAP waits for six RCU grace periods, most of them under it, and threads were seen queueing for it. | Closing old TAPs 20 s later | 2.6, and 1.24 instead of 1.29 for many-small. Dropped, since it leaves devices behind. |
| The store and the controller are the only daemons at ordinary priority | Giving them the agents' priority | 2.6, and settling fell to 80 ms. Dropped: alternating runs of many-small gave 1.13 and 1.39 with it, and 1.13 and 1.11 without. |

Reusing TAPs would take both their creation and their deletion out of a drain. It has only been considered.

## Deleted at real sizes

Three rules were switched off in the planner's simulator, on racks of 1,200 VMs of 4 to 64 GiB. The table gives the drain's time in seconds, for two draws of each rack.
The rules were the short moves above, the *drawbacks* by which a source chose the next move to stage, and a preference for the neediest move that had begun.

| Uplink, and open racks | All three rules | No short moves | No drawbacks | No preference | None of them |
| --- | --- | --- | --- | --- | --- |
| 100 Gb/s, 3 | 1745.5, 1682.0 | 1745.5, 1682.0 | 1745.8, 1683.0 | 1746.9, 1684.0 | 1746.5, 1684.6 |
| 200 Gb/s, 3 | 872.9, 841.5 | 872.9, 841.5 | 872.8, 841.8 | 874.1, 842.6 | 874.2, 843.1 |
| 400 Gb/s, 1 | 586.6, 593.9 | 586.6, 593.9 | 586.6, 593.9 | 588.6, 594.3 | 588.6, 594.3 |
| 100 Gb/s, 3, prepared 30 s earlier | 67.0, 64.6 | 68.0, 65.5 | 67.0, 64.6 | 67.2, 64.8 | 68.2, 65.9 |

Together they gained at most 0.5% in an ordinary drain, and 1.3 s in a prepared one. All three were deleted, with the two scenarios that measured only them.
The simulator has no round trips, so it may undervalue the first rule for prepared drains of small VMs. [Putting that rule back](starved-vms.md) did not cure `prepared-slice`, though.
many-small no longer has a limit on its time. Its cores were the limit: one move of 16 MiB costs a lab 328 ms of CPU, a third of it in the probes and stand-ins.

## Wrong guesses

- *Profiling before the start is worth removing.* It takes 0.3 s, which is 2.5% of many-small.
- *The first run with a higher priority, at 1.10, showed its effect.* The machine had become calmer.
