# Bug 47: a corrected clock shifts a window

**State:** fixed in part.

**How it showed.** In the simulation, a drain had 15 s. The leader changed, the clocks were put back by a minute, and a source was allowed to pause a VM
at 60.8 s. The rule `window` hid this, because it added every step of a clock to every deadline.

**Cause.** Times from a record had no monotonic reading. And the ledger's clock, by which deadlines are stored, followed each step of its leader's wall
clock, so a step *before* a change of leader shifted the window too.

**Fix.** A new leader ties a job's window to its monotonic clock. The ledger's clock goes on evenly through a step of any running controller's, and a job's times are
described and stored by the present clock.

No controller has a clock that spans a time when none leads, or the age of a backup. The hosts do: a job has work only while some VM runs, and that VM's host has not rebooted. So the leader tells
each agent the ledger's time at every poll, and the agent keeps it by the host's uptime, in a file that outlasts the agent. A new leader asks nine hosts at a time before it resumes any job,
and takes the time on which at least two, and most of those that answer, agree (`controller/inventory/clock.go`). No one host can shift a deadline.

**Still open.** If no two hosts answer a new leader within half a second, it goes by the last heartbeat and its own clock. It never asks again, and its polls overwrite the hosts' time.
An independent review found that a fix is possible, since a move needs two hosts anyway: the leader could hold back running jobs, and tell no host the time, until two have answered.
Asking again is not enough, because jobs that were resumed or ordered meanwhile have used the wrong clock. `TestALeaderTakesTheTimeFromHostsThatAnswerLate` shows the bug, and is expected to fail.

**Cost.** A change of leader takes one more call, or half a second if most hosts do not answer. After a step, the history shows that leader's earlier jobs by the corrected clock.

**Tests.** `TestAClockThatIsPutBackWhileNobodyLeadsDelaysNoDeadline`, `TestNoOneHostDecidesTheTime` and `TestTheLedgersTimeOutlastsAnAgentButNotABoot`. The simulation's rule `window` now allows
for a step only if the hosts could not have told the time.

An independent review read the first part of the fix, and found the simulation's new rule stricter than the old.
