# Bug 2013: Ctrl-S on a rollout's terminal fails a rack

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** An operator paused the screen while two commands ran. After 30 s the rollout called the terminal gone, and `ferry undrain` reopened a rack whose reboot then lost a VM.

**Cause.** `Attend` printed its progress in the loop that renews the claims.

**Fix.** A goroutine of its own prints, from a queue of eight states that drops the oldest. The loop never waits for it, so the rollout also goes on to further racks. [Bug 2012](bug-2012-a-rack-reopens-under-its-command.md) closes the undrain.

**Cost.** A paused screen misses the stages that racks have passed meanwhile. A command that prints still waits for the screen, with its claim renewed.

**Test.** `TestAPausedScreenKeepsNoClaimFromBeingRenewed`, which failed without the fix.
