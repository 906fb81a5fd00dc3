# Bug 73: a move is called `aborted` although its VM is in doubt

**State:** fixed. It was found by reading, and was what remained of [bug 39](bug-39-aborted-and-then-moved.md).

**How it showed.** The controllers lose a move's source, which goes on and hands the VM over. The new copy dies before it has told the ledger, and the
destination misses no poll. The job said `aborted`, and was corrected to `in-doubt` once the source answered.

**Cause.** The controller took a staged copy that had gone for one that never ran.

**Fix.** A destination's status names the last 128 moves whose copy it has destroyed without its having run. That is the word on which a source may resume
too. The controller goes by it, and takes a copy that is merely missing for proof of nothing.

**Cost.** An agent's status has the new field `discarded_moves`. A move from a silent source waits until its deadline, and is then `unknown`, if its
destination cannot name it: that agent is of an older release, has restarted since, or never had a copy.

**Tests.** `TestAMoveIsNotAbortedIfItsCopyRanAndDiedBetweenTwoPolls`, `TestLikelyOutcome` and `TestACopyOutlivesItsAttempt`.
