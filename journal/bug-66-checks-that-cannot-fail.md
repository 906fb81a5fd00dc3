# Bug 66: no lab test holds the 500 ms, `max_silence` or a deadline

**State:** open.

## How it showed

An independent review played the scenario of `TestRoutesGetThroughAVeryThinLink` with the whole judge. In three runs, 8, 10 and 10 of 24 moves
took over 500 ms to converge, with no fault. The test itself had 9 late moves, and passed.

## The cause

Every lab test and the soak judge with `--judge safety`, because a busy machine stalls. That waives every late route, every silence, every slowdown
and every missed deadline (`tooSlow` in `internal/lab/judge/judge.go`), whether or not the machine stalled. The control VM already shows the stalls.

The same review found two more kinds of check that cannot fail.

- Rules of the judge and of the controller's simulation excused bugs 38, 46, 47 and 54. Those bugs' entries say what became of each rule.
- These checks were loosened after they had failed, and have not been restored or checked by anybody else:

| Commit | What |
| --- | --- |
| cc3103b | `max_silence` went from 5 s to 30 s in `spare_test.go`, which also checks nothing unless there are exactly two attempts to one host. |
| 7fb2b70, ba7fd8e | The exploration steps around a defect that it found (bug 34). |
| 631a69b | The deep search leaves out restores of a backup. |
| ff3f826, 0801f0b, 0c647e6, 7d995dd | The simulation demands a move only if every VM could be a large one. It skips rules under clock skew, after a rack is renamed, and for 2 s after a restore. |
| 43b1539 | Any earlier fault anywhere excuses a missing comparison of memories, if the VM moved on. |
| dc5a445 | The lab's guest answers 1,024 requests for each write, not 64. |
| caee13f | The audit's deadline for guests went from 7 s to 20 s. |
| 0fc7617 | The runbook's test of a VM in doubt no longer covers an unprepared move. |
| 75eed54 | `prepared-two-racks` accepts any outcome of its preparations. |

## The fix left to try

None has been tried. With `--judge safety`, waive only the lateness that a stall of the control VM or of the client covers. Bugs 56 and 58 must
be fixed first, since tests will then fail on them. Then undo each loosening, or have its replacement checked independently.

## The test

`TestLatenessThatNoStallExplainsFailsALabTest`, in `internal/lab/judge`, is expected to fail. It gives the judge records with a late route, a long
pause and a missed deadline, in which the control VM answers every request at once. The judge passes all three.
