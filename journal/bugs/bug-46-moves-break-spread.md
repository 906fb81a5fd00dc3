# Bug 46: moves break `spread`

**State:** fixed.

**How it showed.** A VM was created on the host where a prepared copy of its group waited, and the drain then put the two together. And a VM that
had no `--spread` was moved beside one of its group that had.

**Cause.** A rule about a pair was checked once, when the move was planned, and only by the mover's policy.

**Fix.** A move keeps to the strictest spread that any VM of its group has, in its plan and in its turn (`job/spread.go`). The controller checks every
open move against the ledger at every turn, and cancels one whose destination, or its rack, has got a VM of the group. A spread VM is paused only in a
turn that the controller gives, and a cancelled move gets none. The destination's own check counts both policies too.

A boot with `--at` may still put a VM beside one of its group, as it always could. That includes one whose handover is already under way.

**Cost.** Two members that both lack `--spread` are kept apart too, if a third has it.

**Tests.** `TestNoMoveTakesAVMToAnotherOfItsGroupThatIsToBeSpread`, `TestStories` in package `job`, and the simulation's rule `spread`, which no longer excuses a copy that waits.

An independent review compared the new check with the planner's, for moves that one allows and the other cancels, and found none.
