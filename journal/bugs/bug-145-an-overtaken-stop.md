# Bug 145: the leader's own late request destroys a new VM of the same name

**State:** fixed.

**How it showed.** An independent review dropped the controllers' packets to a host for 5 s, so that a `ferry vm delete` failed. It then repeated the deletion, and created a new VM with the same name and host.
A second later that VM was destroyed, and listed as lost. That happened in 2 runs of 30 with the cut at a random moment, and in 10 of 20 with it just after a poll. With the fix it happened in none of 8.

**Cause.** The controller had closed its connection, but its kernel went on sending the request. The fix of [bug 126](bug-126-a-late-stop.md) refused only a former leader's.

**Fix.** A leader numbers its requests. A host refuses one to destroy or shut down a VM if a later one to start or stop a VM of that name has overtaken it. A deletion or a stop that is still waiting then asks again.
`ferry vm discard` does not, since the copy may no longer be the stray.

**Cost.** A new field in a leader's term. A controller or an agent of release 0.1 has this bug until it is upgraded.

**Tests.** `agent.TestARequestThatHasBeenOvertakenStopsNoVM` and `TestADeletionWhoseRequestIsOvertakenAsksAgain`.

Another review repeated the case 8 times, and lost no VM. Stops, reboots and deletions still worked with agents of release 0.1. Both tests fail without the fix.
