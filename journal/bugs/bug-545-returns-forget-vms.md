# Bug 545: returns forget VMs in silence

Fixed. An independent review of maintenance found it.

**How it showed.** A maintenance of r0 had ended without a return, and left its VMs on r1. After `drain r0 r1`, neither return brought them back or named them.

**Cause.** Those VMs kept their old homes when they left r1, because r0 was held. The first VM to leave r0 then made the book forget r0's old homes.

**Fix.** A drain of several places gives such a VM the host that it leaves. In any other case, an old home that is kept passes to the live maintenance, where nothing forgets it.
We considered keeping a second home for each VM, which every return would have had to clear.

**Cost.** None is known.

**Test.** `TestAVMKeepsAHomeWhenItsOldHomeIsDrainedToo`.
