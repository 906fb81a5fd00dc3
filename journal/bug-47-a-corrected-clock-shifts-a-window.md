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

A leader that no two hosts answer within half a second goes by a guess: the last heartbeat and its own clock. It tells no host that time, and starts no move and allows no pause for the jobs that it has
taken over (`jobs/job/clock.go`). It asks again as soon as two hosts answer their polls, and then corrects those jobs' windows. A host that answers alone can only bear the guess out. A job that is ordered meanwhile is recorded as being by the guess, so whichever leader
learns the time leaves its window as it is.

**Still open.** What is left cannot be fixed while only the hosts keep the time.

- A leader that hears from no two hosts cannot tell clocks that were put forward from time that has passed: all that it reads is the same. If a job's deadline seems to have passed, it ends the job,
  since waiting would make every such answer late. No VM is paused outside its window by that. `TestAJobOutlastsClocksThatArePutForwardWhileNobodyCanTellTheTime` shows it, and is expected to fail.
- A job that was ordered by a guess is tied to no host's clock until two answer. A step while none leads, before that, shifts it. So does the first step, if the leader that learns the time dies before it has
  saved the job again.
- One host alone is never believed. If it is the only one that knows the time, the guess stands.

A fix for most of this is left to try. No controller leads without the store, so the store's members could keep the time by their uptimes, as the agents do. That would fail only if they had rebooted too,
or had been restored elsewhere. And a job could record the guess by which it was saved, which would close the gap before it is saved again.

**Cost.** A change of leader takes one more call, or half a second if most hosts do not answer. A job's record has the new field `by_guessed_clock`. While only one host answers a new leader, a move that it has taken over finishes only if that host has the time that the leader has guessed. An agent of release 0.1 has none.
Unless two of the first hosts to answer late agree, such jobs wait two seconds for more.
After a step, the history shows that leader's earlier jobs by the corrected clock.

**Tests.** `TestAClockThatIsPutBackWhileNobodyLeadsDelaysNoDeadline`, `TestALeaderTakesTheTimeFromHostsThatAnswerLate`, `TestNoVMMovesAfterADeadlineThatALeaderLearnsOfLate`,
`TestAnOrderThatALeaderTakesWhileItGuessesTheTimeKeepsItsDeadline`, `TestNoOneHostDecidesTheTime` and `TestTheLedgersTimeOutlastsAnAgentButNotABoot`. The simulation's rule `window` now allows
for a step only if the hosts could not have told the time.

An independent review read the first part of the fix, and found the simulation's new rule stricter than the old.

A second review found that the wait for two hosts stopped a move which used to finish: one whose source alone the new leader could reach. That is mended (`TestAMoveFinishesUnderANewLeaderThatReachesOnlyItsSource`).
By reading, the wait does not hold back a libvirt domain that is already being copied, since libvirt may pause that unasked.
