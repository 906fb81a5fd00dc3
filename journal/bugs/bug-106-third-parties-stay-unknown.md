# Bug 106: a server behind another speaker is `unknown` for good

**State:** fixed.

**How it showed.** An independent review restarted the whole store. `ferry vm list` then had every server behind FRR as `unknown`, while a repeated `ferry vm create` said `running`.

**Cause.** A record counts as stale until its host's agent vouches for it, and such a host has no agent. By reading, one stale record also made jobs wait for every silent host, as after a restore.

**Fix.** The record of a VM behind another speaker is never stale. It is all that Ferry ever knows of that VM.

**Cost.** None.

**Test.** `TestAServerBehindAThirdPartyIsStillRunningAfterTheStoreRestarts`.

**Review.** An independent review repeated the case with FRR, and the servers stayed `running`.

**The second half.** The review also found that a server was listed as `running` if it was deleted, and a restore had brought its record back. One fix was tried, and dropped: to list a server as `unknown`
while its record is from before a restore. That brought back the first half of this bug. Now the state follows the routes. A restored server is `unknown` only until they have been compared,
and [`quarantined`](../recovery.md) if they say that it was deleted, or registered elsewhere (`TestADeletedServerIsNotListedAsRunningAfterARestore`, `TestAServerThatTheRoutesBearOutIsRunningAfterARestore`).
