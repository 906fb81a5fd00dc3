# Bug 681: after a restore, a rollout reopens a rack that an operator has taken over

**Fixed.** An independent review of the fixes to rollouts and commands found it. The operator had been told that the rack was safe.

**Cause.** Only the maintenance's latest job showed the takeover. Holds outlast a restore, but have no job, so the rollout went by the maintenance's name.

**Fix.** An order that joins a rollout's maintenance marks its reason, which the holds carry. A restored hold without the mark does not replace one that has it.

**Cost.** The reason ends in "taken over from a rollout".

**Test.** `TestATakeoverFromARolloutIsKnownFromTheHoldsAlone`, `TestADrainThatTakesARackFromItsRolloutMarksTheHolds` and `TestARackThatWasTakenOverStaysClosedAfterARestore`.
