# Bug 516: a boot that is refused leaves its guest running

**Found by** an independent review of the core.

**How it showed.** An agent ran out of descriptors as a VM booted. The VM was listed as stopped while it ran, and the next boot was a second copy.

**Cause.** The launch ignored its failure to kill the hypervisor, and deleted the copy's files. A later agent let one copy replace the other.

**Fix.** A launch fails only once its hypervisor is known to have ended. Of two copies, an agent adopts the one with the higher sequence, and reports the other until an operator ends it.

**Cost.** Such a boot is under way for as long as the shortage lasts.

**Tests.** `TestAFailedBootLeavesNoGuestRunning` and `TestAnAgentAdoptsOnlyTheLaterOfTwoCopies`. A first version looked for the guest by its environment, which a hypervisor lacks, and so could not fail.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
