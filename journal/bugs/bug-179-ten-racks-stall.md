# Bug 179: ten racks stall the controller

**State:** fixed. `scenarios/ten-racks.yaml` plays it, and `TestABusyControllerDoesNotHangUpOnAHealthySource` shows the second cause in under a second.

**How it showed.** An independent review drained ten racks among 4,000 modelled hosts, at 85a756e2 on six cores, with no fault. The wire bound was 75 s.
As one job, the drain stalled at under 450 of 12,000 VMs in three runs of three. As ten jobs it took over 360 s, with 269 needless aborts.

**Causes.** Every turn of the jobs' loop rebuilt every host and task under one lock.

1. When a move seems slow, `hasAlternative` may pack all queued moves again. That takes 3 s under the lock, for each such move.
2. A source's report waits for that lock while its stream's timeout of 1.5 s runs. The controller then hangs up on a healthy source, counts its links as free, and starts more moves.

**What the lab showed.** These are four runs, before the fix, of `ten-racks.yaml` with [modelled hosts](../modelled-hosts.md), whose wire bound is 82 s.
The machine's 32 cores had a load of over 100 from other work, so the runs show how the controller fails when it is starved, and not how fast it is.

| Deadline | Until the order was answered | The reflectors' own estimate of their pace | Outcome |
| --- | --- | --- | --- |
| 5m | over 40 s | 101 moves a second | Accepted, with an estimate of 152 s. We ended the run for lack of memory. |
| 5m | 41 s | 21 | Refused. |
| 5m | 51 s | 25 | Refused. |
| 15m | about 50 s | 16 | About 300 VMs had moved six minutes after the order, when we ended the run. 4,033 moves had ended, and the controller had logged 4,160 times that a host had started or stopped answering. |

The pace is a third obstacle. Even 101 moves a second would take 119 s for 12,000 VMs, which is 1.45 times the wire bound.

**Fix.** Six patches brought the review's drain only to 167 s, with the lock still held for 87% of the time. The jobs' loop was then redesigned so that
[work follows changes](../work-follows-changes.md), which has the results.
