# Bug 1021: a return takes a VM to a host that it had left before the drain

**Fixed.** The simulation found it, with seed 5000001762 at dd4ff6cf.

**How it showed.** A VM returned from r0h1 to r0h0, and the store did not show that for some seconds. A drain of r0 began meanwhile. The next return took the VM to r0h1.

**Cause.** A drain notes a VM's home as soon as the ledger shows the VM in its place, even if the VM's move is known to have committed.

**Fix.** The drain notes no home until the record has followed a committed move. With that change the seed passes at dd4ff6cf.

**Cost.** None.

**Test.** `TestAHostThatAVMHasAlreadyLeftIsNotItsHome` failed without the fix. Its first version did not, because it used a move by hand, whose end renews the home.
