# Bug 1026: a VM is created on a host whose undrain is not yet stored

**Fixed.** The simulation found it, with seed 700198 at 31e32474.

**How it showed.** While the store was slow, an operator gave `ferry undrain`. Before the store had that, a new VM was placed on one of the held hosts. Had the leader died then, the next would have kept the hold, with a VM under it.

**Cause.** Boots were placed by the holds that the ledger was about to have.

**Fix.** For a boot, a host keeps a lifted hold until its record has lost it. `ferry undrain` answers only after that.

**Cost.** A reopened host takes new VMs one write later.

**Test.** `TestNoVMBootsOnAHostUntilTheStoreHasItsUndrain` failed without the fix.
