# Bug 48: a schedule looks healthy, and is sure to end `partial`

**State:** fixed in part.

**How it showed.** A schedule whose source's agent was dead was never at risk. A drain of 20 minutes was accepted for a VM whose `max_silence` was 30
minutes, and whose source therefore never paused it. And drains on overloaded machines took up to 4.4 times their estimates, and ended `partial`.

**Cause.** The planner did not know rules that the moves obey, and it learns nothing from earlier drains.

**Fix.** A schedule is at risk while one of its sources does not answer. A VM whose `max_silence` is not shorter than the window is a blocker, which the
dry run shows with its cure. It puts a schedule at risk.

**What remains.** The estimate. It ignores a starved host, the cost of many small moves, and the time at the window's end in which a VM with a long
`max_silence` cannot be paused. No attempt has been made. The fix left to try is to keep the ratio of time taken to time estimated for recent jobs, and to
mark a schedule at risk by it. It should refuse nothing, since one slow drain would then block the next.

**Cost.** A job that would have ended `partial` for such a VM is now refused, unless it has `--partial`.

**Tests.** `TestAScheduleIsAtRiskWhileOneOfItsSourcesDoesNotAnswer` and `TestADrainIsRefusedIfAVMsMaxSilenceOutlastsItsWindow`.
`TestAnEstimateAllowsForWhatEarlierDrainsHaveShown` is expected to fail.

An independent review tried windows just shorter and longer than a `max_silence`, with and without `--partial`. Only VMs that no source would have paused were refused.
