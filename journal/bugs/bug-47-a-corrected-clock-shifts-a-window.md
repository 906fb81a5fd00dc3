# Bug 47: a corrected clock shifts a window

**State:** open in two cases, which have marked tests. They are described in [the promises](../../docs/promises.md#premises).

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

The guess no longer rests on wall clocks, unless the store's machines have rebooted. Each member tells the controllers its machine's uptime, and each heartbeat has those readings (`ledger/uptimes.go`). So the next leader
learns the heartbeat's age from the member that answers it, even after a restart or a restore. The hosts keep the last word, since a machine that is itself a VM may have been paused. An order that is taken by a clock
so carried is not recorded as being by a guess.

If that member has rebooted, the leader knows by how much its clock may be too fast: the time for which none seems to have led. Its heartbeats hand that on. Until the hosts have answered, a job that it has taken over ends only
once its deadline has surely passed. Sources are still told the earlier time.

The heartbeats also sum up the hosts' corrections, and a job that is by a guess records that sum. So it keeps its window though the leader that learns the time dies before it has saved the job again.

**The limit.** No fix is possible for what is left, because no clock that can be believed spans the step. Both cases need the store's machine to reboot, or the store to be restored elsewhere, and the clocks to be stepped, while none leads.

- A leader has only its wall clock, hears from no two hosts, accepts an order and dies. Then come the reboot and the step. Whatever was read beside the order has since been lost or stepped, so the next leader finds just what it would had the step
  come before the order. The deadline shifts by the step. `TestAnOrderByAGuessKeepsItsDeadlineThroughAStepAndARebootOfTheStore` shows it. To refuse such orders would avoid it, but would refuse the drain
  of a rack that is cut off just when a controller starts.
- Two hosts answer, but fewer than two know the time, as when the others have rebooted too. One host that disagrees with the controller's clock looks the same whether it lies or the clock was stepped, so the guess stands.
  `TestAJobKeepsItsDeadlineThroughAStepAndARebootOfTheStoreAndAllHostsButOne` shows it.

**Cost.** A change of leader takes one more call, or half a second if most hosts do not answer. A job's record has the new field `by_guessed_clock`. While only one host answers a new leader, a move that it has taken over finishes only if that host has the time that the leader has guessed. An agent of release 0.1 has none.
Unless two of the first hosts to answer late agree, such jobs wait two seconds for more.
A job whose deadline passed while none led gets its outcome later, by at most the time that it had left, if the store's machine has rebooted and no two hosts answer.
Each controller reads from each member every five seconds. The heartbeat has four new fields, the store's answer to a read two, and a job's record `clock_corrected`. A store or a leader of an earlier release gives no uptime, which is as if it had rebooted.
After a step, the history shows that leader's earlier jobs by the corrected clock.

**Tests.** `TestAClockThatIsPutBackWhileNobodyLeadsDelaysNoDeadline`, `TestALeaderTakesTheTimeFromHostsThatAnswerLate`, `TestNoVMMovesAfterADeadlineThatALeaderLearnsOfLate`,
`TestAnOrderThatALeaderTakesWhileItGuessesTheTimeKeepsItsDeadline`, `TestNoOneHostDecidesTheTime` and `TestTheLedgersTimeOutlastsAnAgentButNotABoot`. The simulation's rule `window` now allows
for a step only if the hosts could not have told the time.

The store's part has `TestAJobOutlastsClocksThatArePutForwardWhileNobodyCanTellTheTime`, `TestAJobEndsOnceItsDeadlineHasSurelyPassedThoughNoHostAnswers`, the tests whose names begin with `TestAnOrderBy`,
`TestCandidateTellsAHeartbeatsAgeByAMembersUptime`, and with a real member `TestAMemberThatHasRestartedTellsALeaderTheAgeOfTheLastHeartbeat`.

An independent review read the first part of the fix, and found the simulation's new rule stricter than the old.

A second review found that the wait for two hosts stopped a move which used to finish: one whose source alone the new leader could reach. That is mended (`TestAMoveFinishesUnderANewLeaderThatReachesOnlyItsSource`).
By reading, the wait does not hold back a libvirt domain that is already being copied, since libvirt may pause that unasked.

An independent review read the store's part, and saw its tests fail without it. No real clock was stepped.
