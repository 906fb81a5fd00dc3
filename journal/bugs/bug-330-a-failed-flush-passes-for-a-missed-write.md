# Bug 330: a failed flush of a local disk can pass for a missed write

**State:** fixed. It was found by reading, and was never in a release.

**How it shows.** The last flush of a local disk fails in the pause. The move is aborted, as it should be, but the VM is also marked as one whose writes cannot be tracked, and never moves again.

**Cause.** The source called the pause off while the check of the paused memory was still reading. The check took the guest's next write for one that tracking had missed.

**Fix.** The source waits for the check before it lets the VM run.

**Test.** `TestAFailedFlushDoesNotPassForAMissedWrite`.
