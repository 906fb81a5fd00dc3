# Bug 882: a canary that is declared down stops no rollout

**Fixed.** It was a lead of an independent review of maintenance.

**How it showed.** In the model of a rollout, the first rack died after its patch and was declared down at once. Every other rack then got the patch.

**Cause.** `countDoneHosts` left out hosts that are down.

**Fix.** It leaves out only closed hosts. The rollout cordons those that were dead before their turn.

**Cost.** A done host that an operator powers off without a drain or a cordon counts as a failure.

**Test.** `TestACanaryThatDiesStopsTheRolloutAlthoughItIsDeclaredDownAtOnce`, which failed without the fix. `TestHostsThatWereDownAllAlongStopNoRollout` is its control.
