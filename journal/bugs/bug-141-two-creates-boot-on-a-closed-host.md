# Bug 141: two creates boot a lost VM on a host that is safe to power off

**State:** fixed.

**How it showed.** An independent review found it on real processes, 5 times of 5. A VM was lost on a host that had been drained and called safe. Two callers repeated its `ferry vm create` at once. One was refused, and the other booted it there.

**Cause.** While one command may boot a VM, its state is `unknown`. The second create therefore took the path for a VM that has never booted, which did not look at cordons. Nor does the store count that boot as an arrival.
By reading, `ferry recover --boot` checked the cordon just before it began to keep the host from being called safe.

**Fix.** Both check that the host is open, and do so while they keep it from being called safe.

**Cost.** A create whose boot failed is not finished by repeating it once its host is cordoned. `ferry vm start` boots that VM elsewhere.

**Test.** `TestTwoCreatesDoNotBootALostVMOnAClosedHost`. The instant in `ferry recover` has no test.

Another review saw `ferry vm create` and `ferry recover --boot` refuse a lost VM on a cordoned host, on real processes, and the recovery succeed once it was open. The test fails without the fix.
