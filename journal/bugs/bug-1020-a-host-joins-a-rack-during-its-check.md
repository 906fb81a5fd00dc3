# Bug 1020: a rack is called safe as a host with a VM changes into it

**Fixed.** The simulation found it, with seed 1765 at dd4ff6cf.

**How it showed.** A cordoned host with running VMs restarted its agent in a drained rack, during `ferry host check` of that rack. The store had the change, and the check said safe.

**Cause.** The check compares the rack's hosts before and after its questions. The second list came from the controller's copy of the ledger, which had last been brought up to date before the wait for the routes.
The seed passed with later code only because its schedule had changed.

**Fix.** The check waits for that copy before the second list. As ever, an answer cannot speak for a host that joins afterwards. The maintenance then holds that host, and is checked again.

**Cost.** One more read of the store for each check.

**Test.** `TestARackIsNotSafeIfAHostWithAVMJoinsItDuringTheCheck` failed without the fix.
