# Bug 125: a host vouches while it launches a VM that the store has forgotten

**State:** fixed.

**How it showed.** An independent review started a stopped VM on another host, whose storage was slow. The leader froze, and the store went back to disks from before the start.
Under the next leader the VM was `stopped` on its old host, and `ferry vm start` booted it on a third. Two copies ran in 3 runs of 3. With a leader that did not freeze there was one.

**Cause.** A host vouched for a new incarnation of the store once the ledger showed its copies, and a launch is not yet a copy. Only a live leader called its launches off when the store began again.

**Fix.** The host itself calls off a start from before the present incarnation, and does not vouch until that has ended (`agent/starts.go`). After 10 s it vouches anyway:
such a start is waiting for storage, and launches nothing afterwards.

**Cost.** After the store has begun again, a host whose storage hangs in a launch vouches 10 s later. An agent of release 0.1 has this bug until it is upgraded.

**Test.** `agent.TestAHostVouchesForNoStoreThatMayHaveForgottenAStart`.

A second review repeated the case 3 times, and one copy ran. In about 700 creates, starts, reboots, stops, deletions and drains, across changes of leader and restarts of the store, the fix refused none.
