# Where the slowest moves' time goes

**Finding.** The longest silences of a drain lie outside its pauses, and in most of them the lab's prober had itself stopped sending. We removed
four causes of delay in Ferry, but **did not show a p99 of silence within twice the control's**, which was the goal.

## The problem

`rack-slice` had a median silence of 3.3 ms and a p99 of 6 to 20, beside a control of about 2.2 and 3. A report splits a pause into only four parts, so we
added temporary timestamps at twelve points of the handover, on both hosts. We also noted when each move's longest gap began, and what the prober sent meanwhile.

## What was in the pause

These figures come from a third of `rack-slice` (39 small VMs), on a machine with a load of 45 to 77 on 32 cores. They are two runs before
and two after, not alternated, so they show causes and do not prove a gain.

| Cause | Change | Before | After |
| --- | --- | --- | --- |
| A staged keeper's first request, and a stand-in's first command, came in the pause. | Each gets a harmless one when it is staged. | commit 0.48 ms, resume 0.68, at the median | 0.30 and 0.45 |
| The destination raised its priority after a pass that it timed as short. Its timing included the wait for the move's turn, and a quiet VM makes only one or two such passes. | The source says when a pause is near. | 4 of 74 pauses without priority at the destination; at least three were among the four slowest of their runs | 0 of 73 |
| The agents' heaps are small, so the garbage collector ran often, and stopped an agent for up to 18 ms. | A ballast of 64 MiB. | 155 collections in a run | 37; the longest still took 24 ms |
| A keeper that ended kept real-time priority in all threads but one. A trace showed other VMs' threads waiting up to 4 ms behind real-time processes that were ending. | Every thread gives it up first. | | not measured |

The longest time for which no copy ran went from 7.6 and 9.9 ms to 3.1 and 3.5. Three alternating runs showed a smaller gain, and also that the
recent changes (the digest of stored memory, device state for stand-ins, preparing the pause, logging phases) had not lengthened the usual pause.

| Time for which no copy ran, ms | median | worst |
| --- | --- | --- |
| 24f3bf8 | 2.2, 2.2, 2.2 | 3.1, 3.4, 5.0 |
| before these changes | 2.2, 2.4, 2.3 | 4.9, 4.9, 4.9 |
| after the first three | 2.0, 2.2, 2.2 | 3.5, 4.0, and 23 in a run whose control was silent for 48 |

**The second change at first added a delay of its own.** The destination raised its priority in the goroutine that also passes on `paused`. That took
0.2 ms at the median and up to 2 ms, and `paused` waited. It now has a goroutine of its own.

## The full scenarios

We made two runs of each on a machine with no other work, before that last correction. The machine was not quiet: its CPUs waited 12 to 63 s a run for their own host. Times are in ms.

| | silence p50 | p99 | the control's p99 | no copy ran: p50 | p90 | worst |
| --- | --- | --- | --- | --- | --- | --- |
| `rack-slice` | 5.8, 4.6 | 100, 52 | 29, 24 | 3.0, 2.6 | 4.6, 4.4 | 7.5, 13.6 |
| `prepared-slice` | 64, 37 | 109, 71 | 30, 36 | 3.4, 3.1 | 5.5, 6.8 | 27.5, 20.7 |

- **None of the twelve longest silences of any run contained the move's last pause.** In `rack-slice`, the prober sent nothing for over half of every one.
- A move's silence is the longest gap in the whole move. For a prepared move that includes its preparation, here up to 50 s, so the figure mostly measures the machine.
- Each of the 120 VMs moved in one attempt, in all four runs.
- In 8 of the 15 pauses of 9 ms or more that we looked at, the largest part was the delivery of `paused` to the destination: 6 to 17 ms. The correction above may account for that.
  Another suspect, not tested, is Go's network poller, which can go unattended for 10 ms while the goroutine that it last woke keeps running.

## What is left

- Repeat both scenarios on a machine whose control is near 3 ms.
- Find why a prober stalls for 20 to 80 ms though two threads take turns at its ticks. One thread that stalls inside a tick holds up the other.
- On a kernel that is not preemptible, creating a large eBPF hash map kept real-time threads from one CPU for up to 44 ms. An agent creates its maps as it starts, and not during a move.
