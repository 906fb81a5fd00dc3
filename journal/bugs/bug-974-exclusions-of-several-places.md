# Bug 974: a drain of several places ignores a maintenance's exclusions

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** After `drain r0 --exclude r1` had ended partial, `drain r0h0 r3h0` sent r0's VMs to r1.

**Cause.** A drain inherited exclusions only from a maintenance that held all of its hosts.

**Fix.** It is enough that the maintenance holds one of its places.

**Cost.** The exclusions bind all of that drain's VMs.

**Test.** `TestADrainKeepsToTheExclusionsOfOneThatItOverlaps`, which failed without the fix. The review's script passes.
