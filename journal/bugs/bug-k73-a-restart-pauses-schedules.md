# K73: a restart of the store keeps a scheduled drain from running

Fixed. An independent review of the stated limits listed it.

**Cause.** Any new incarnation paused every schedule, since the store might have lost a cancellation.

**Fix.** Any leader resumes such a schedule once the store is proved intact, as it does a rollout. That proof rests on checkpoints, so each command that may stop a schedule or put it off now takes one.

**Cost.** A checkpoint for each such command, and for each drain and undrain while some window is still to close.

**The rest.** At first only the leader that had paused a schedule resumed it. The pause now names the store's incarnation, in a new field of `Intervention`, and only a proof of that incarnation ends it.
An operator's `ferry pause` on top of it is recorded. `TestALaterLeaderResumesAScheduleThatARestartOfTheStoreHasPaused` failed without that.

**What is left.** A leader of 8d6a4501 takes no checkpoint for a cancellation.

**Tests.** `TestAScheduleOutlastsARestartOfTheStoreThatHasLostNothing`. The test that a paused schedule leaves an event now restores the store, where it had restarted it.
