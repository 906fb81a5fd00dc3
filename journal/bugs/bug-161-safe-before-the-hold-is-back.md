# Bug 161: after a wipe, a host is called safe before the store has its hold again

**State:** fixed.

**How it showed.** [The simulation](../later-long-checks.md) found it, in seed 1685. The store was wiped while a drained host was cut off. As the host came back, `ferry host check` called it safe, and its new record was open.
No VM came there, since the leader remembered the hold. But the hold would have ended with the controllers' memory.

**Cause.** A host that the store has forgotten has no record in which to write a hold, and the check took it for closed. Its agent can register it at any moment, and the hold is written back only after that.

**Fix.** The check is blocked by a forgotten host that answers. Once that has registered, the check waits for its hold, as for any other. A silent host is treated as before.

**Cost.** After a wipe, a host whose agent cannot reach the store is not called safe until it can, or until `ferry cordon` writes its record.

**Test.** `TestAHostIsNotSafeToPowerOffUntilAWipedStoreHasItsHoldAgain`.

**Review.** An independent review found that the test fails without the fix. On real processes, a drained rack was still called safe after a wipe while one of its hosts had no direct way to the store. The bug itself was not shown there.
