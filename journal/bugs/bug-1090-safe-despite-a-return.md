# Bug 1090: a host is called safe during a rollout, although its return is ordered

**Fixed.** An independent review of overlapping fleet orders found it.

**How it showed.** While a rollout's command ran on r0, an operator drained r0h0 and scheduled its return. `ferry host check r0h0` exited 0.
With no further order the rollout reopened the rack and the VMs came back. A power-off then lost them.

**Cause.** Each half of the check counted on a hold that ends by itself. The host was not open, because the rollout's hold sealed it.
And the rollout would not reopen it, because it had the hold of another place, whose return that half ignored.
The check for a rollout that the store has forgotten made the same mistake: any second hold satisfied it.

**Fix.** Both ask `rollout.StaysClosedAfter`. It counts a cordon, and another place's maintenance that is held and has no return ordered.
Going by the hold's `AwaitsReturn` was considered, but the host's record follows the maintenance a moment later.

**Cost.** None. The rollout's own command is still told that its rack is safe.

**Test.** `TestAMaintenanceWhoseReturnIsOrderedKeepsNoHostOfARolloutClosed`, which failed without the fix. The case of a forgotten rollout is known from reading, and has no test of its own.
