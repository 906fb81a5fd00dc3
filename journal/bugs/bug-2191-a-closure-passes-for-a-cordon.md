# Bug 2191: a rollout takes a fence's cordon for an operator's

**State:** fixed.

**Found by.** An independent test of the fixes to fences.

**How it showed.** After a failed fence, `host check` called a rollout's host safe, although it would reopen two minutes later. A dead host that the rollout left out got no cordon of its own.

**Cause.** The fix of [bug 2011](bug-2011-a-fence-of-an-open-host.md) added a cordon that ends by itself, and taught only `host check` so. Rollouts took every cordon to last.

**Fix.** `Hold.IsClosure` is known to all, and neither of the rollout's tests counts such a hold.

**Cost.** None.

**Test.** `TestAFencesCordonKeepsNoHostClosedForAnOperator`.
