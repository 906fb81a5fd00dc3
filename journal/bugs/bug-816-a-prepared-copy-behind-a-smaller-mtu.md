# Bug 816: a prepared drain moves a VM to a host whose MTU has fallen

**Fixed.** An independent review of the fixes to the control plane found it. The tenant's MTU was 8950, and the destination's link went from 9000 to 8000 after the preparation. The drain exited 0, and every large ping was lost.

**Cause.** Bug 696's fix gave a prepared copy up only if its host could not carry the default network.

**Fix.** It goes by each of the VM's networks, at no cost.

**What is left.** By reading, an MTU that falls after the drain's admission is not checked in the pause.

**Test.** `TestAPreparedCopyIsOfNoUseWhereTheVMsOwnFramesDoNotFit` failed without the fix. The review's script passes with it.
