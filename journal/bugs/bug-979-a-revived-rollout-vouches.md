# Bug 979: a revived rollout says that every host has rebooted

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** A restore brought back a rollout, which a later one then ended. Its report said "nothing old is left".

**Cause.** `EndIfEarlierThan` listed no leftovers.

**Fix.** It lists every rack, since the store has forgotten how the rollout left them. A census would have credited it with the later rollout's work.

**Cost.** None.

**Test.** `TestARevivedRolloutVouchesForNoRack`, which failed without the fix.
