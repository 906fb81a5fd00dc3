# Bug 534: a viewer can keep a rollout's claim alive

**Fixed.** An independent review of the operator's tools found it. A viewer sent a dead terminal's claim back in `GetRollout`, and its rack stayed `running`.

**Cause.** `GetRollout` counts as a call that only reads, and renewed claims for any role. A viewer's invented claim could also keep a rack closed as if its command had been forgotten.

**Fix.** Only an operator's claims count. A viewer still gets the answer.

**Cost.** None.

**Test.** `TestOnlyAnOperatorKeepsAClaimAlive`. `TestNoCallOfAViewerChangesAnything` makes seeded random requests of every call, and compares the records, jobs and rollouts before and after. It does not see claims, and passes without this fix.
