# The agent must not starve the VMs that it moves

**Decision.** Catching up, comparing and unmapping run at ordinary priority, and an agent weighs as one VM while one of its moves catches up. The check of a VM
that has left, and the freeing of its memory, give way to everything else. First passes and hot passes keep the agent's priority.

## The problem

`prepared-slice` broke `max_slowdown` in every run: VMs lost 0.43 to 0.51 of their write speed without being throttled. A study at a quarter of the size found their
threads waiting for a core 67 to 89% of the time. They waited behind an agent that weighed as much as nine VMs, and whose every thread became real-time whenever any of its moves was near a pause.

## What changed

| Work | Before | Now |
| --- | --- | --- |
| catching up and comparing, at both ends; unmapping | real-time during any move's pause | threads of ordinary priority (`priority.Bulk`) |
| a source, from a move's catching up to its end | the weight of nine VMs | the weight of one |
| the check of the whole memory | in the agent | in a process of its own, at the least weight (`move/reread`) |
| a released keeper freeing its memory | a VM's weight | the least weight |
| reading the ledger after `resumed` | after 2 ms | after 250 ms |

The least weight could starve on a full host. So such a process gets a VM's weight back if it has not got through 500 MB a second.

**Under systemd** autogroups do nothing, and the agent's slice competed with all the VMs together. The agent's unit is now in `machine.slice`, and each process sets
the weight of its own cgroup. A probe that used these packages, beside three busy scopes on one core of Debian 12, got 0.50 of the core under the old unit whatever it asked for.
Under the new one it got 0.75, and 0.25 while it weighed as one VM. That trial also showed that systemd refused the check's scope, and that the agent then silently did the check itself.
**A host that was joined earlier needs the new unit.**

## The wrong turn

At first every pass that no pause waited for ran at ordinary priority (4bb8b39), and we tried a VM's weight for any agent that was sending. Those passes wait for the link through small windows, so they
cannot afford to wake late. `rack-slice` became a sixth slower.

These are single runs on 32 cores. Five more are left out, because the machine's own host was overloaded and even 4f10028 moved only 19 VMs.

| `rack-slice` | wire ratio | slowdown | silence p99, ms | the control's |
| --- | --- | --- | --- | --- |
| 4f10028 | 1.19 | 0.11 | 6.8 | 4.2 |
| just before these changes | 1.19 | 0.08 | 9.2 | 3.5 |
| all passes at ordinary priority, and a VM's weight | 1.40 | 0.08 | 11.2 | 9.6 |
| **only catching up** | 1.21 | 0.08 | 8.3 | 6.2 |

| `prepared-slice` | wire ratio | slowdown | silence p99, ms | the control's |
| --- | --- | --- | --- | --- |
| 4f10028, in earlier runs | 0.27 to 0.28 | 0.43 to 0.51 | 11 to 19 | |
| just before these changes, after a wait of 10 s | 0.43 | 0.13 | 11.4 | 4.2 |
| all passes at ordinary priority, after 10 s | 0.49 | 0.10 | 13.7 | 31.0 |
| and a VM's weight, after 10 s | 0.51 | 0.05 | 20.8 | 3.0 |
| **only catching up** | 0.49 | 0.05 | 18.9 | 4.6 |

**Most of the gain in slowdown came before these changes,** together with a drain that was half as fast. In the last run the 112 small moves ended at 11 a second, and the drain
used under a third of the uplink. We took the cause to be that the planner had lost its rule for short moves (0cd674a). That was only a part of it.

Two cures were built, and run three times each in alternation on a quiet machine. Neither was kept.

| `prepared-slice` | drain, s (8.3 is allowed) | slowdown | silence p99, ms | the control's |
| --- | --- | --- | --- | --- |
| A small prepared move counts only for the time in which it sends (a4a0417) | 12.2, 11.7, 11.8 | 0.06 to 0.08 | 14.3, 17.0, 12.7 | 4.1, 3.7, 7.1 |
| The rule for short moves again (4bec7ad) | 12.3, 11.6, 11.2 | 0.12 to 0.20 | 25.2, 20.9, 16.3 | 3.8, 15.4, 2.4 |

One run of each variant below shows where the time goes, in seconds from the drain's start.

| | the 112 small VMs have moved | the four of 2 GiB pause | the four heavy writers pause | slowdown |
| --- | --- | --- | --- | --- |
| 4f10028 | 2.8 | 4.4, 4.5, 5.5, 5.5 | 6.0 to 7.3 | 0.54 |
| the first cure | 7.4 | 3.2, 7.5, 8.0, 9.1 | 9.7 to 11.4 | 0.05 |
| the same, with catching up at the agent's full weight | 6.8 | 3.5, 7.8, 8.5, 9.3 | 9.8 to 11.7 | 0.35 |

So the lower weight cures the slowdown, and costs no time. The time goes to the order of the moves. A VM of 2 GiB now begins to catch up at once, takes 2 to 6 s over it,
and the small moves wait beside it. At 4f10028 the small ones were done before any large one paused, and the large ones went in pairs.

## Catching up without patches

A profile showed why those VMs were slow. They replace whole pages, and both hosts still hashed all sixteen blocks of each page, to make a patch that was then thrown away. That was about two thirds
of the processor time of their catching up, and it had grown with [the keyed hashes](keyed-hashes.md). A source now tries 64 pages of each group of 1,024, and sends the group whole if they do not shrink.
We also considered skipping more groups after each one that gained nothing. That overshoots into memory which would have gained, and real guests have both kinds.

A VM of 2 GiB now catches up in 1.1 to 1.4 s, where it took 1.5 to 2.7, and the drain fell from 12.5 s to 10.3.

## Sixteen schedules that were no better

Each row is one run of `prepared-slice` on a quiet machine with 32 vCPUs, with the change above. These were switches in a throwaway branch. "Small" moves are the 112 that have under 0.12 s of bytes to send.

| Schedule | Drain, s | Slowdown | What happened |
| --- | --- | --- | --- |
| **Unchanged: a move gets all of its path** | 10.3 | 0.04 | Two small moves and one large one at a time. The processors were 10 to 19% idle. |
| A share is capped at 600 MB/s, and at what sends the move in 70, 150 or 300 ms | 10.7, 10.2, 11.4 | 0.06 to 0.09 | 13 small moves at a time took 0.3 s each, so no more ended in a second. The large ones waited until they were done. |
| The same at 150 ms, with the agent at full weight | 9.8 | **0.21** | |
| Small moves first, two or three at each source (five variants) | 9.9 to 11.6 | 0.05 to 0.10 | The same: about 20 small moves a second, and the large ones starved beside them. |
| Heavy writers first, beside the small moves (six variants) | 10.9 to 14.3 | 0.07 to 0.31 | A writer that takes 0.5 s and 450 MiB at the end took up to 7 s and 4 GiB. |

Our wrong guess, twice, was that the order of the moves mattered. The machine's processors set the pace. The lab's stand-ins and probes take over half of them before the drain begins, and 120 moves cost most of the rest for 8 s.
In 5 s of one drain, the probes and their answers took 28 core-seconds, the stand-ins' writing and waking 19, the checks and freeing of departed VMs 11, patches 9, and telling 1,000 endpoints of the routes 7.
The four heavy writers then need the path to themselves for 2 s more.

Putting the checks off until a host's last move would free a tenth of the machine. We did not build it, because each real host has cores of its own, and the rule would serve only the lab.

**So `prepared-slice` keeps every policy, and still fails:** its wire ratio is about 0.37 where 0.3 is allowed, and its p99 is three times the control's.

## Has the tail of silence grown?

In three alternating runs, `rack-slice`'s p99 had gone from 7.1 to 7.9 ms at 24f3bf8 to between 10.1 and 21.0 at 4f10028. It did not repeat: 4f10028 gave 6.8 ms in our one valid run.
The p99 of 120 moves is the second worst of them, so two stalls of the machine decide it. One run does not prove that nothing grew, and we did not run 24f3bf8 again.
