# Bug 106: a server behind another speaker is `unknown` for good

**State:** fixed.

**How it showed.** An independent tester restarted the whole store. `ferry vm list` then had every server behind FRR as `unknown`, while a repeated `ferry vm create` said `running`.

**Cause.** A record counts as stale until its host's agent vouches for it, and such a host has no agent. By reading, one stale record also made jobs wait for every silent host, as after a restore.

**Fix.** The record of a VM behind another speaker is never stale. It is all that Ferry ever knows of that VM.

**Cost.** None.

**Test.** `TestAServerBehindAThirdPartyIsStillRunningAfterTheStoreRestarts`.

**Review.** An independent tester repeated the case with FRR, and the servers stayed `running`. So is one that was deleted, and whose record a restore has brought back: only `ferry audit` shows that ([bug 112](bug-112-a-deleted-server-comes-back.md)).
