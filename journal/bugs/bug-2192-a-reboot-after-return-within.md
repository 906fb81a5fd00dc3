# Bug 2192: after `--return-within`, a host opens although its reboot is still to come

**Fixed.** An independent review of the fix of [bug 2012](bug-2012-a-rack-reopens-under-its-command.md) found it.

**How it showed.** A command ordered a reboot for later than `--return-within`. The rollout cordoned the host, `ferry uncordon` opened it with no warning, and the reboot lost a VM.

**Cause.** A host that was left out no longer counted as awaiting its reboot.

**Fix.** The record marks a host that is left out while it answers from its old boot. `ferry uncordon` is refused until it has rebooted, or `ferry undrain HOST --command-ended` is given.
Failing the whole rack was rejected: one host that misses its reboot would keep all the others closed.

**Cost.** That flag, after a command that reboots nothing was given without `--no-reboot`.

**What is left.** The mark goes with the rollout's record, after ten later rollouts or a wipe of the store. A host that is silent when it is left out gets none.

**Test.** `TestAHostThatIsLeftOutBeforeItsRebootStaysCordoned`.
