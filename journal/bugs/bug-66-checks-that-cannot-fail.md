# Bug 66: no lab test holds the 500 ms, `max_silence` or a deadline

**State:** fixed.

**How it showed.** An independent review played the scenario of `TestRoutesGetThroughAVeryThinLink` with the whole judge. In three runs, 8, 10 and 10 of 24 moves
took over 500 ms to converge, with no fault. The test itself had 9 late moves, and passed.

**Cause.** Every lab test judged with `--judge safety`, because a busy machine stalls. That waives all lateness, whether or not the machine stalled.
Other rules excused bugs 38, 46, 47 and 54, whose entries say what became of each. And some checks had been loosened after they failed.

**The fix.** With `--judge timely`, the lab reads every 50 ms how long each of its threads has waited for a core (`lab/delays`). It adds threads that it finds stuck in the kernel, time stolen from its cores, and its own oversleeping.
The judge waives a late route, a long silence or a missed deadline only if the waits of the nodes concerned, and of the lab, add up to half of the excess. The control VM would not do as evidence: it has real-time priority, and other cores than the agents.

The sum errs far towards the machine, so that the check cannot fail by chance. On four cores of a machine with a load of 120, a small idle lab's threads waited about a second in each second, and those of a lab of 500 endpoints over 20 s.
**So the check is only as strict as the machine is quiet.** On a busy one it catches a hang, and not 20 ms too many. `--judge all`, on a quiet machine, is still the measure.
Tests whose subject is safety, and the soak, still judge only that. So does `TestRoutesGetThroughAVeryThinLink`: one route fills its link for almost 500 ms, which is the edge of the promise's exception.
[Bug 56's tests](README.md) hold such a link to its pace. Since their fix, one run at a load of 200 had 3 late moves of 24.

**The loosened checks.** Somebody who wrote none of them has gone through them.

| Commit | What was loosened | Verdict |
| --- | --- | --- |
| cc3103b | `max_silence` in `spare_test.go`, from 5 s to 30 s | Undone for the stand-ins. With 5 s, the real guest's drain was rightly refused on a slow machine, before the fault, so it keeps 30 s and says why. The second attempt is now checked however many follow. |
| 43b1539 | Any earlier fault excused a missing comparison, if the VM moved on | Narrowed, with a test. The fault must be a cut, or strike the source, a controller or the store, and must not have ended more than 20 s before the move. |
| 75eed54 | `prepared-two-racks` accepts any outcome of its preparations | Narrowed. Its test fails if one is refused or fails. That a drain may take one over is right. The same commit's looser count of bytes had been undone already. |
| 7fb2b70, ba7fd8e | The exploration stepped around a defect | Not acceptable in itself. The defect is part of [bug 34](README.md), and the step goes with it. |
| 631a69b | The deep search leaves out restores | Kept, for want of memory. It is a real gap: other searches have a restore with two faults, or with a liar and a retry, and none has all of them. |
| ff3f826 | The simulation demands a move only if every VM could be a large one | Kept. The old rule was wrong: one packing that fits does not show that moves already begun leave room. Progress in a nearly full fleet is left to the planner's own tests. |
| 0801f0b, 0c647e6 | It skips two rules about outcomes after a jump of the clock, or a change of a host's settings, and a cordon's across a restore | Kept. Each rule compares times or sets of hosts that the event has changed. The first two are wider than need be, since they last for the rest of that run. Other runs check both rules. |
| 7d995dd | It takes no job for ended in the 2 s after a restore | Kept. That only puts the check off until the old leader's term is over. |
| dc5a445 | The lab's guest answers 1,024 requests for each write, not 64 | Kept. With 64 it fell behind by its own design, moving or not. The judge now measures each request's wait, so a batch hides nothing. |
| caee13f | The audit's deadline for guests, from 7 s to 20 s | Kept. It is an order's deadline, and no limit of a check. With 7 s a move could end before its fault, which checked less. Stand-ins keep 7 s. |
| 0fc7617 | The runbook's VM in doubt is prepared first | Kept. The fault and every check are the same, and a preparation changes nothing after the pause. |

**Cost.** With `--judge timely`, the lab reads two files for each thread, 20 times a second. Its record has a new kind of entry.

**Tests.** `TestLatenessThatNoStallExplainsFailsALabTest`, the tests of `internal/lab/delays`, and `TestSilencesRoutesAndDeadlinesAreOnTime`, which plays a lab.
