# Bug 48: a schedule looks healthy, and is sure to end `partial`

**State:** fixed.

**How it showed.** A schedule whose source's agent was dead was never at risk. A drain of 20 minutes was accepted for a VM whose `max_silence` was 30
minutes, and whose source therefore never paused it. And drains on overloaded machines took up to 4.4 times their estimates, and ended `partial`.

**Cause.** The planner did not know rules that the moves obey, and it learns nothing from earlier drains.

**Fix.** A schedule is at risk while one of its sources does not answer. A VM whose `max_silence` is not shorter than the window is a blocker, which the
dry run shows with its cure. It puts a schedule at risk.

A schedule, or the dry run of any job, is also at risk if the last three jobs suggest that it will be late. Each of them counts by how long it had moves under way, against
its estimate, and the median decides. So does a VM whose `max_silence` is longer than what the moves may leave of the window. Neither refuses an order, since one slow drain would then block the next.

An estimate stays a forecast. Nothing can tell the first drain of a fleet that its hosts will be short of processors in the window, and a move that runs out of time is aborted.

**Cost.** A job that would have ended `partial` for such a VM is now refused, unless it has `--partial`.

**Tests.** `TestAScheduleIsAtRiskWhileOneOfItsSourcesDoesNotAnswer` and `TestADrainIsRefusedIfAVMsMaxSilenceOutlastsItsWindow`.
Those in `jobs/estimate_test.go` cover earlier jobs. The first of them asked for a refusal while it was expected to fail; it now asks for the mark, and that an ample deadline has none.

An independent review tried windows just shorter and longer than a `max_silence`, with and without `--partial`. Only VMs that no source would have paused were refused.

A second review read the rule of earlier jobs, and found that the mark refuses nothing. But after only one earlier job, that one's fault put every schedule at risk. A job whose moves had to be made again
now counts only beside another (`TestItTakesTwoJobsWithFaultsToPutAnotherAtRisk`). A lone job that was merely slow still counts, since nothing tells a slow link that has been mended from one that has not.

A third found that only a schedule was marked for a silent source, and a plain dry run said nothing. Every dry run now says so, also of a source that has just failed to measure a VM (`TestADryRunSaysThatASourceDoesNotAnswer`).

A fourth read those two changes, and found that a lost VM raises no false alarm.
