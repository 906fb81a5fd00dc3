# Bug 866: a disk stays on the slow path after its keeper was stuck

Fixed. It was a lead of an independent review of the core.

**How it showed.** In a test of a real keeper and QEMU, a move ended while the keeper was frozen. The disk stayed tracked.

**Cause.** An agent sends a keeper nothing while an answer is overdue, and nobody asked again for the end of tracking.

**Fix.** That one request may wait behind the overdue one.

**Cost.** None.

**Test.** `TestQEMUsKeeperHearsOfTheEndOfTrackingAfterItWasStuck` failed without the fix.
