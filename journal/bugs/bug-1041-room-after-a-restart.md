# Bug 1041: a restart that has ended keeps its room again

**Fixed.** Repeated runs of the unit tests under load found it.

**How it showed.** The test of [bug 973](bug-973-a-restart-blocks-an-evacuation.md) failed once in about 50 runs: the evacuation found no room on an empty host.

**Cause.** The evacuation calls the restart off. If the restart ended before the evacuation had chosen a host, the drain's task booked the same room again, although no drain restarts a VM twice.

**Fix.** A task needs no room once its restart has told the guest to shut down, and has ended.

**What is left.** A task whose restart or move has not begun also keeps its room after its source has died, until the drain gives the VM up. That is known from reading.

**Cost.** None.

**Test.** `TestARestartThatHasEndedKeepsNoRoom`, which failed without the fix.
