# Bug 650: a canary is reopened before its reboot

Fixed. An independent review of the stated limits listed it as K2, and showed it on a lab.

**How it showed.** A command returned 20 s before its reboot began. The rollout reopened the canary after 15 s, and the reboot killed two VMs.

**Cause.** The rollout guessed from the canary whether its command reboots.

**Fix.** An order with a command expects reboots, unless it has `--no-reboot`. `ferry undrain` is refused until they have come. A stored rollout that has no rack done yet gets the new default.

An earlier try kept the guess, and improved it: it waited for the command's background processes, asked hosts for pending updates, and gave the canary longer. No finite wait is right for a command that asks another system for a reboot, and the new default needs none of those three.

**Cost.** A command that reboots nothing, and does not say so, stops at its canary after `--return-within`, with the canary's hosts cordoned.

**Tests.** `TestACanaryStaysClosedUntilALateRebootIsOver` and `TestACommandThatRebootsNothingMustSaySo`.
