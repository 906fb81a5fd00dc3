# Bug 73: a move is called `aborted` although its VM is in doubt

**State:** open. It was found by reading, and is what remains of [bug 39](bug-39-aborted-and-then-moved.md).

**How it shows.** The controllers lose a move's source, which goes on and hands the VM over. The new copy dies before it has told the ledger, and the
destination misses no poll. The job says `aborted`. It is corrected to `in-doubt` once the source answers.

**Cause.** The controller takes a staged copy that has gone for one that never ran. It nearly always is: that is how a destination shows that its source has died.

**Fix left to try.** Have a destination's status name the moves that it has lately given up uncommitted, and go by that. Calling every such move
`unknown` would be true as well, but each move from a dead source would then wait for its deadline.

**Test.** `TestAMoveIsNotAbortedIfItsCopyRanAndDiedBetweenTwoPolls` is expected to fail.
