# Bug 70: a controller or a reflector that has lost the store says that it is healthy

**State:** fixed.

**How it showed.** The audit killed every member of the store. A minute later both controllers still answered `ok` at `/healthz`, although neither could lead.
The runbook says that every daemon reports its problems there (P106). If only the controller that stands by is cut off from the store,
no alert fires, and the cluster has no spare controller.

**The cause.** `Controller.Ready` and `Reflector.Ready` ask only whether the daemon has ever read the ledger. A check that was made once is trusted later.

**The fix.** Both daemons read from the store every 2 s. They are unhealthy from a read that has had no answer for 10 s until one that has.

**Cost.** That read. A reflector without a store goes on serving routes, so do not let a supervisor restart it for failing `/healthz`.

**Tests.** `TestADaemonIsUnhealthyForAsLongAsItHasNoStore`, and the audit's story `answers-health`.

An independent review read the check, and found no fault.
