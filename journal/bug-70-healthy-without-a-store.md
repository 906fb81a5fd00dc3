# Bug 70: a controller or a reflector that has lost the store says that it is healthy

**State:** open.

## How it showed

The audit killed every member of the store. A minute later both controllers still answered `ok` at `/healthz`, although neither could lead.
The runbook says that every daemon reports its problems there (P106). If only the controller that stands by is cut off from the store,
no alert fires, and the cluster has no spare controller.

## The cause

`Controller.Ready` and `Reflector.Ready` ask only whether the daemon has ever read the ledger. A check that was made once is trusted later.

## The fix left to try

None has been tried. Have the ledger's mirror say when it last heard from the store, and report a silence of more than some seconds.
The lab and `ferry doctor` wait for `/healthz`, so check that they still end after faults of the store.

## The test

`TestStories/answers-health`, in `test/audit`, is expected to fail. It asks both kinds of daemon 20 s after the store has stopped.
