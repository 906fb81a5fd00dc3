# Bug 106: a server behind another speaker is `unknown` for good

**State:** fixed in part.

**How it showed.** An independent tester restarted the whole store. `ferry vm list` then had every server behind FRR as `unknown`, while a repeated `ferry vm create` said `running`.

**Cause.** A record counts as stale until its host's agent vouches for it, and such a host has no agent. By reading, one stale record also made jobs wait for every silent host, as after a restore.

**Fix.** The record of a VM behind another speaker is never stale. It is all that Ferry ever knows of that VM.

**Cost.** None.

**Test.** `TestAServerBehindAThirdPartyIsStillRunningAfterTheStoreRestarts`.

**Review.** An independent tester repeated the case with FRR, and the servers stayed `running`.

**Still open.** The tester also found that a server is listed as `running` if it was deleted, and a restore has brought its record back. Only `ferry audit` shows that ([bug 112](bug-112-a-deleted-server-comes-back.md)),
because a VM's state does not take the routes into account. One fix was tried, and dropped: to list a server as `unknown` while its record is from before a restore. That cured the case, and brought back the first half of this bug:
a server that did run stayed `unknown`, though the audit passed and a repeated create said `running`. What is left to try is to have the state follow the routes.
`TestADeletedServerIsNotListedAsRunningAfterARestore` shows it, and is expected to fail.
