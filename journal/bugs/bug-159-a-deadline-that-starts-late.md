# Bug 159: a move's deadline starts late after a wipe or a restore

**State:** fixed.

**How it showed.** [The simulation's million steps](../later-long-checks.md) found it, in six seeds. In one, a move with a deadline of 3 s was allowed to pause its VM 5.4 s after the order.

**Cause.** `SubmitJob` waits up to 5 s for the hosts to report a VM that the store has forgotten. The deadline counted from the end of that wait.

**Fix.** The wait counts against the deadline, as the waits for a leader and for the order's event do.

**Cost.** A move whose deadline that wait uses up is refused.

**Test.** `TestADeadlineIncludesTheWaitForAForgottenVM` plays three of the seeds, each of which fails without the fix. A change to the controller may lead them elsewhere.

**Review.** An independent review found that the test fails without the fix. It has not been shown on real processes.
