# Bug 1214: a terminal that is cut off stops a rollout for good

**Fixed.** An independent review of grey failures found it.

**How it showed.** A terminal was cut off for 36 s while its command ran. It then reported success, and the rack became `done`, but the rollout stayed stopped "beside r1, which has failed".

**Cause.** The late word took back neither the count of failures nor the stop.

**Fix.** The record says whether nothing but failures has stopped the rollout. A late success takes its rack's hosts off the count, lifts such a stop, and judges the failures that are left.
Any other stop replaces a stop for failures, so it is never lifted.

**What is left.** If that rack was the last, the rollout has ended `partial` by then, and the rack stays closed until `ferry undrain`. Nothing tells that terminal from one that was killed.

**Tests.** `TestALateSuccessLiftsTheStopThatItsAbsenceCaused`, which failed without the fix, and `TestALateWordLiftsNoOtherStop`.
