# Bug 2140: a cancellation lets `undrain` reopen a rack before its reboot

**Fixed.** It was found by reading, in the search for other cases of [bug 2012](bug-2012-a-rack-reopens-under-its-command.md).

**How it shows.** A command orders a reboot for later, and succeeds. The rollout is cancelled, which fails the rack after 30 s. `ferry undrain` then brought VMs to hosts that were about to reboot.
So did a success that was reported after the rollout's end.

**Cause.** Only the stage `returning` waited for reboots, and `ferry cancel` was the way to say that none would come. But operators cancel for other reasons.

**Fix.** The rack's record keeps `may_reboot`. The way to say so is now `ferry undrain --command-ended`, which spares the rest of the rollout.

**Cost.** That flag, after a cancellation.

**Test.** `TestOnlyProofReopensARackThatHasHadItsCommand`.
