# Work follows changes

**Decision.** A turn of the jobs' loop reviews only the VMs that a change has touched, and shares out only the links of their racks. Plans are made on
snapshots outside the lock, and each source has one stream for all of its moves.

**The problem.** Every turn rebuilt every host and task under one lock, so [ten racks stalled the controller](bugs/bug-179-ten-racks-stall.md).
The aims were ten racks among 4,000 hosts within 1.25 times their wire bound, plans in 1 s for one rack and 5 s for ten, 200 handovers a second, and moves again within 5 s of a leader's death.
[What is shown so far](#results) falls short of that.

## Choices

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| What does a turn look at? | The VMs that the inventory's feed, a report or an order has touched, and a sweep of 500 others. | A timer for each timeout is exact, but one forgotten wake-up hangs a job. The sweep makes that cost 2.4 s. |
| Who owns a rack's links? | A *lane* in one book. Racks that compete for a link or a cap share a lane. | Lanes that borrow from each other need a protocol, and the sharing rules would exist twice. |
| A goroutine for each lane? | No. One goroutine decides the lanes that have changed. | Spread groups, room and takeovers cross racks, and would each need locks. The loop took about a tenth of a core at 40 moves a second. |
| How does the book stay right? | It is updated with each change, and made anew from the tasks every second or so. | A leak in a book that is only ever updated would last for the whole term. `TestNoBookingLeaks` compares the two. |
| When does a plan hold? | Unless a job was admitted since, or a move has taken room that the plan gives away. Each start checks its own booking again. | A plan that is dropped on any change never holds in a busy fleet. |
| When may a job end? | Only on one view that shows all of its VMs and hosts at one instant. | A picture that is patched together may never have been true. |
| How do grants travel? | On one stream to each source. A reader of its own hears the reports, so no timeout counts the wait for a lock. | A request for each move made 12,000 streams for a prepared drain. Agents that lack the stream still get those requests. |
| How are hosts heard? | Each sends a *pulse*, and is polled when that says something has changed. | Polling 4,000 hosts takes 8 s a round, and misses a host that flaps in between. |
| Are orders admitted in parallel? | No, one at a time, but each avoids the racks of those that wait. | Optimistic plans would all choose the same empty hosts. |
| What does overload do? | Widespread failures halve the open moves, and at most 256 moves are being set up. | See the first wrong guess. |

## Each change's gain

All figures are single runs on a machine that was busy with other work. The lab runs had eight cores and [modelled hosts](modelled-hosts.md).

`go test ./internal/controller/plan -run '^$' -bench 'TenRacks|Twenty'` plans among 4,000 hosts. Racks are now simulated apart and in parallel, and a VM gets the best of
64 good hosts. Those two were not measured apart. The estimates agree with the old ones to within 0.4%.

| Plan | Before, which could use one core | After, on seven cores |
| --- | --- | --- |
| Drain one rack | 0.70 s | 0.16 s |
| Drain ten racks | 30.0 s | 0.60 s |
| Prepare one rack | 2.09 s | 0.29 s |
| Prepare ten racks | 58.2 s | 1.33 s |
| One more job beside twenty drains | 1.40 s | 0.035 s |

| Change | Before | After |
| --- | --- | --- |
| The throttle, the limit on moves being set up, and modelled racks at the daemons' priority, all at once. Four racks among 1,000 hosts, for 45 s. | 56 moves, about 1,450 aborts | 556 moves, no abort |
| Orders avoid the racks of orders that wait. | 57 aborts, with ten jobs | None from that cause, with six jobs |
| A big drain surveys its racks only near its end. Moves a second after the leader's death, against those before it. | About 10 of 80, with ten jobs | 39 of 34, with six jobs |
| Plans count a pod's uplink. Three racks of 100 Gbit/s behind 120 Gbit/s, in the planner's test. | An estimate for 300 Gbit/s | Within 1.1 times the bound for 120 Gbit/s |
| Plans count what a heavy writer sends again over that uplink, in the planner's test. | 12.3 s | 10.3 s |
| The check of an agent's answer sets only the text that it changes (`BenchmarkStatus`). | 600 allocations | 140 |

The feed, the stream, the pulse and the batches of records were not measured one by one.

## Results

| Run | Outcome |
| --- | --- |
| `ten-racks.yaml` as one job on 32 quiet cores, three runs, before the pulse and the changes to the survey | All 12,000 VMs moved, at a steady 80 a second. That is about 150 s, or 1.8 times the bound. The job had not ended 30 s later. The controller used 2.1 cores, and the modelled hosts about 15. |
| The same with those changes, one run, with the reflectors' pace forced to 400 | The job ended, in 134 s, or 1.62 times the bound, with 11 aborts that no fault caused. Routes took 136 ms at the median and 2,049 ms at worst, which breaks their limit. The rate of 95 to 100 moves a second was the same at the measured pace of 225 to 285. |
| Six jobs among 1,000 hosts on eight busy cores, with ten dead hosts and the leader killed | All drained, in 2.4 times the bound, and the rack that was checked was safe to power off. The 16 aborts were of orders that the source had not acknowledged, probably those that died with the leader. The next leader led 5 s after the kill. 142 routes took over 500 ms to arrive. |
| Four racks prepared and then drained, among 1,000 hosts on eight saturated cores, with a load of over 100 on the machine | All 4,800 were prepared in 339 s, against an estimate of 93. The leader lost its term with no fault injected, and the next attached to every copy. The drain had moved 1,323 VMs in 160 s, with 233 aborts, when the run's time ran out. |

What holds the rate at 100 is not known. The machine may be out of CPU, since it was 78% busy at 80 moves a second. An uplink also admits only five moves at a time, and each
copies for about 0.28 s, so a delay of 0.25 s in grants and reports would explain it. Raising `overbooking` in `plan/tuning.go` would tell the two apart.

## Wrong guesses

- **That a quick controller is enough.** With only the new loop and the stream, 1,400 hosts on eight cores moved 1,534 of 12,000 VMs in 300 s, with about 9,000 aborts.
  The controller started moves as fast as starved hosts failed them. The old controller's slowness had been its only throttle.
- **That the largest VMs should always go first.** That leaves most handovers to the end, where the reflectors' pace limits them and the links are idle.
  A drain of over 500 VMs now mixes them, and at a pace of 160 stays within 1.1 times its bound in the planner's test.
- **That a survey is cheap.** Each host of a rack reads all its routes for it. A new leader began ten surveys at the worst moment, and one late host made a job
  repeat those of all its racks. Each rack is now surveyed by itself, near the end.
- **That the controller would shrink.** The packages `jobs` and `plan` grew by about 1,600 lines, from 13,400. Working everything out afresh needs no bookkeeping.

The simulation kept all its rules. Its fresh seeds found bugs [240](bugs/bug-240-a-new-leader-gives-a-move-away.md) and [241](bugs/bug-241-a-task-forgets-its-group.md), and a leader that placed an evicted copy over and over.
