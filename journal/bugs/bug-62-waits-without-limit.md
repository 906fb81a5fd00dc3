# Bug 62: a stuck keeper holds a move until its deadline, and `ferry cancel` hangs

**State:** fixed.

**How it showed.** The staged keeper of a guest froze. The pause was called off, and the move then did nothing until its deadline, so a drain ended `partial` although two other hosts had room.
And `ferry cancel` never returned if both agents of a move were dead.

**The cause.** Waits with no limit. The source waited for `ready` for as long as the destination's agent sent heartbeats. By reading, a hot pass waited likewise for its pages to be taken.

**The fix.** After a pause that was called off, a destination has 10 s to ready its copy, and a further second for each 250 MB. A hot pass may send nothing for 20 s. The move is then aborted and blamed on
its destination, so a drain tries another. The destination kills a staged keeper that does not answer within 5 s when its copy is discarded, which frees the room. In the lab, the drain then ended `drained` after 30 s.

`ferry cancel` waits 3 s for a source that is silent, and 15 s for one that answers. It then ends the job, names the moves that it could not stop, and exits 1. Bug 39 has the rest of that change.

**What it cost.** A destination that is slower than that, and not stuck, loses the attempt.

**Tests.** `TestASourceDoesNotWaitForEverForAStuckCopyToBeReopened` and `TestAStagedCopyThatFreezesBeforeItsCommitLeavesTheVMOnItsSource` in `internal/agent`, `TestOnlyAHotPassThatStandsStillIsGivenUp` in
`internal/agent/source`, and `TestCancelEndsADrainWhoseHostsDoNotAnswer` in `internal/cli`.

**An independent review found** that only Ferry's own guests had the limit on a stuck staged keeper. A domain's is now replaced: see [bug 11](bug-11-destination-cannot-run.md).
