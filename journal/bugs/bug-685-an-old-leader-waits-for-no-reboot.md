# Bug 685: under a leader of the last release, `--run` does not wait for reboots

**Fixed.** An independent review of the fixes to rollouts and commands found it. It takes a new command and old controllers.

**Cause.** The new default was only in the controller.

**Fix.** The command sets `reboots` in its order, which the old leader obeys.

**Cost.** None.

**Test.** `TestTheCommandItselfAsksForReboots`.
