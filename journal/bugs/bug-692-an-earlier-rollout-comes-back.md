# Bug 692: an earlier rollout keeps the present one from being put back

**Fixed.** [An independent review of rollouts](../rollout-review.md) found it, with a backup from the middle of the earlier one.

**Cause.** A terminal's copy was taken only while no other rollout was under way.

**Fix.** Rollouts never overlap, so a later copy proves that the restored one had ended. That one is ended, and its holds stay for an operator.

**Cost.** None.

**Test.** `TestAnEarlierRolloutDoesNotKeepThePresentOneFromBeingPutBack`.
