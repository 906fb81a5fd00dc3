# Bug 893: a passing fault gets a VM's policy overridden

**Fixed.** A long run of the simulation found it, with the seed 5000001478 at dd4ff6cf.

**How it showed.** A drain had `--max-silence`. Two restarts of the store aborted a quiet VM's moves, and the next had the longer limit, which the VM did not need.

**Cause.** As in [bug 887](bug-887-a-restart-for-a-passing-fault.md), any abort on the source counted as a failure to converge.

**Fix.** Only an abort for the length of the pause leads to an override.

**Cost.** None.

**Test.** `TestOnlyAMoveThatDoesNotConvergeGetsItsVMsPolicyOverridden`, which failed without the fix. The seed was not replayed with it.
