# Bug 531: a rollout leaves every rack closed, and exits 0

Fixed. An independent review of maintenance found it.

**How it showed.** The command followed the guide: drain, reboot, undrain.

**Cause.** The inner drain took the maintenance over, and the rollout called a rack done that it could not reopen.

**Fix.** Inside a command, `ferry drain` of the rack only checks it. A rack that another drain has taken over is named at the end. If it is the canary or the second such rack, it is `failed`, and counts against the budget.

**Cost.** A rollout exits 1 if an operator drains a rack while its hosts return.

**Tests.** `TestACommandThatDrainsItsRackClosesNoOther` and `TestNothingCallsARackSafeThatItsRolloutWillReopen`.
