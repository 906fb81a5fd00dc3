# When an agent gives way to its VMs

**Decision.** An agent still weighs as one VM throughout a move, but takes its large weight back for each pause. A rule that gives way only while a VM needs its core was built, showed no gain, and is kept as
[a patch](giving-way.patch) to c98ebfcf. **So the regression of `rack-slice` is not undone.**

## The problem

[Weighing as one VM](tracking-faults.md) keeps an agent from starving vCPUs. It took `rack-slice`'s wire ratio from 1.23 to between 1.38 and 1.45, and its p99 of silence from about 12 ms to between 13 and 23.
An agent may be real-time for 0.3 of each second, so by reading, a pause in a busy drain could get neither that nor the weight.

## The options

Each cell is **one run** on 32 vCPUs, unless it has two figures. All variants keep the weight in a pause. The machine's host took CPU time from some runs, and the last column has the core-seconds that each row lost, of 2,400 to 3,900.

| The agent weighs as one VM | `rack-slice`: wire ratio | p99, ms | Slowdown | `strict-slowdown`: worst slowdown | Lost to the host |
| --- | --- | --- | --- | --- | --- |
| Never | 1.22 | 16.0 | 0.08 | not run | 2 |
| Always, with time slices of 0.1 ms in place of 0.5 | 1.37 | 10.7 | 0.03 | 0.05, passes | 2 |
| While a VM on its own host is busy | 1.40 | 17.0 | 0.15 | 0.16 and 0.18, both fail | 87, and 0 in the last |
| The same on a source, and always on a destination | 1.39 | 15.4 | 0.05 | 0.06, passes | 17 |
| The patch: a wider sense of busy, and a destination follows its source | 1.54 | 14.8 | 0.15 | no valid run | 18 |

A VM counted as busy for a second once one of its threads had run or waited for half of a 100 ms look, plus its `max_slowdown`. Sources were then at ease in about 80% of their looks in `rack-slice`, and in 15 to 30% in `strict-slowdown`.
The patch also counts a thread that runs for a quarter of the time, plus the same, and remembers that for 5 s.

Seven more runs of the patch, with either time slice, lost 9 to 24% of the machine, and say nothing. A fifth of each scenario on six crowded cores, once each, had a p99 of 28 and 33 ms with the patch, against 51 and 58 before any change. Its slowdowns were 0.72 and 0.25, against 0.36 and 0.55.

**What was kept, the weight in a pause, has not been timed by itself.** It lasts 20 ms from each warning, as real time does.

## What we learned

- **The weight is the whole regression.** Today's engine at the old weight gives 1.22.
- **The destinations' weight seems to matter as much as the sources'.** Sources that kept theirs most of the time gained nothing beside destinations that gave way. We had guessed that twelve destinations had time to spare.
- **The lab cannot judge a rule that looks at one host's VMs.** All its hosts share the cores. An empty destination rightly keeps its weight, and then starves the VMs of its source, which is probably why `strict-slowdown` failed.
  And an agent that gives way also yields to the store, the reflectors and 4,000 endpoints, which have the large weight and would not be on a real host.
- **The shorter time slice is the next thing to try.** It gave the best p99 and slowdown, in one run. It changes every daemon, so we did not keep it on that evidence.

## A second attempt

Each figure is one run on 32 vCPUs. The brackets have the core-seconds that the machine's host took, of about 2,700. **Nothing was kept.**

| The agent weighs as one VM | `rack-slice`: wire ratio; p99, ms; worst route, ms | `strict-slowdown`: worst slowdown |
| --- | --- | --- |
| Always, as shipped | 1.46; 11.3; 109 (2) | passes [8 of 12](timing-of-0.3.md) |
| Always, with time slices of 0.1 ms | 1.60; 14.0; 125 (27), and 2.47 (206) | 0.16, fails |
| Only as a source, with those slices | 1.48; 11.7; 150 (7), and 1.63 (65) | 0.08, passes |
| Never, with those slices | 1.31; 17.3; 171 (30), and 1.81 (132). Both broke a `max_silence`. | not run |
| While a VM's thread runs for 0.25 of the time plus its `max_slowdown` | 2.54 (229) | 0.28, fails |
| The patch, with 0.1 in place of 0.25 | 2.03 (182) | 0.20, 0.09, 0.20: two fail, on a quiet machine |
| Always, and links are overbooked 1.7 times, not 1.25 | 1.90 (78) | not run |

- **The shorter time slice did not repeat its gain.**
- **A weight that follows what the VMs can afford fails `strict-slowdown`,** in three runs of four. Its bursty VMs run for only 0.2 to 0.3 of the time, and rest for three seconds between bursts. `rack-slice`'s gateways run as much and allow less, so no threshold serves both.
  Those rules' runs of `rack-slice` were too disturbed to show whether they gain anything.
- **`rack-slice` is nearly bound by the machine.** At the old weight, `ferry lab time` says that its work needs 28.7 s of all 32 cores, and its bytes 29.8 s of the uplink. So the weight decides who waits for a core, and the old one also missed the target for routes.
- Giving way only as a source would leave the VMs of a real destination unprotected, which the lab's empty destinations do not show.

## What stands in the way

The links allow 1.0, and the engine reaches 1.22 on cores that it may take from VMs. Giving each host of the lab its own cores, or its own machine, would show whether the rest is lost on real hosts too, and would let the patch be judged.
Nothing here is aimed at the remaining failures of `strict-slowdown`.
