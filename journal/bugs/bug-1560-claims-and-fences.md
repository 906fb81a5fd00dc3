# Bugs 1560 to 1562: an interrupted claim, a hung BMC and the last rack

**Fixed.**

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1560 | A terminal got SIGTERM just as its rack became `running`. It printed "has its command running", ran nothing, and the rollout waited. That was 3 runs of 8, and 1 of 6 later. | The interruption cancelled the claim's answer, or the question that follows it. The terminal then gave the rack back. | A claim that is under way outlives the interruption by a second. |
| 1561 | One hung BMC held up every `undrain` and `uncordon` of the fleet. | Fences and reopenings shared one semaphore. | `fencing.Places` keeps them apart by host and rack. |
| 1562 | A rollout ended `partial`, although its last rack's command had succeeded. | Its terminal was cut off for over 30 s. With no rack left, the rollout ended before the late word could count. | The late success takes the end back, unless a terminal has shown that end to an operator. |

We first took 1560 for a regression, because a5fe861a passed 6 of 6. Its code has the same race.
Letting every claim finish would close the race wholly. But a claim can wait two minutes for a leader, and nobody expects a reboot to begin so long after Ctrl-C.

For 1562 we first stopped the rollout in place of ending it. The runbook's test showed that a rollout whose terminal was killed then no longer ended by itself.

**Cost.** A command can begin up to a second after an interruption. The events can show a rollout as `partial`, and then as `done`.

**Tests.** `TestAnInterruptionEndsOnlyAClaimThatIsStillWaiting`, `TestAFenceHoldsUpOnlyTheReopeningsOfItsOwnPlaces` and `TestALateSuccessOfTheLastRackCountsUntilAnOperatorHasSeenTheEnd`.
