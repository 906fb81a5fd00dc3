# K73: a restart of the store keeps a scheduled drain from running

Fixed. An independent review of the stated limits listed it.

**Cause.** Any new incarnation paused every schedule, since the store might have lost a cancellation.

**Fix.** The leader that has paused a schedule resumes it once the store is proved intact, as it does a rollout. That proof rests on checkpoints, so each command that may stop a schedule or put it off now takes one.

**Cost.** A checkpoint for each such command, and for each drain and undrain while some window is still to close.

**What is left.** A schedule stays paused if the leader changes before the proof. A leader of 8d6a4501 takes no checkpoint for a cancellation.

**Tests.** `TestAScheduleOutlastsARestartOfTheStoreThatHasLostNothing`. The test that a paused schedule leaves an event now restores the store, where it had restarted it.
