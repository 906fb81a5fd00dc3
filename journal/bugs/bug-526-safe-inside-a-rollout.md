# Bug 526: the status calls a rack safe that its rollout then fills

Fixed. An independent review of maintenance found it.

**How it showed.** `ferry status`, the events and the page said `safe` of a rack that waited for a rollout's command. The rollout later reopened it.

**Cause.** Only the API's wrapper around the check asked whether a rollout would reopen the place. Maintenances got their stage from the check itself.

**Fix.** The check itself now asks, and the wrapper is gone. Such a maintenance has the stage `in-rollout`, which the status, events, metrics and the page all read. The rack's own stage is shown as `ready`; its record keeps `safe`, by which terminals of the last release claim it. A rollout without a command also takes `safe` back once a return is ordered.

**Cost.** One more stage.

**Tests.** `TestNothingCallsARackSafeThatItsRolloutWillReopen` and `TestARackIsNotSafeOnceAReturnIsOrdered`.
