# K22: a guest that powers off between two keepers is listed as lost

**Fixed.** [Bug 14](bug-14-keeper-kills-vm.md)'s second fix recorded it as a cost.

**Cause.** QEMU exited as soon as its guest had powered off. Only an event on its monitor said why, and that socket ended with QEMU.

**Fix.** QEMU runs with `-no-shutdown`. The keeper that hears the event, or finds that state, sends it SIGTERM. It pauses no such guest for a move.

**What stays.** A keeper can still die between that signal and its note. A guest that has neither moved nor booted since the upgrade has the old command line. The lab's stand-ins are not covered.

**Cost.** A guest that has powered off holds its memory until it has a keeper.

**Test.** `TestQEMUsGuestThatPowersOffBetweenTwoKeepersLeavesANote`.

**Runs.** The test failed without the fix, and passed 20 runs under load.
