# Bug 146: a VM's reboot makes its old rack safe to power off while routes still lead there

**State:** fixed.

**How it showed.** An independent review cut the reflectors off from the store, and drained a rack, which was rightly not called safe. After `ferry vm reboot` of the moved VM it was. With the rack off, that VM answered nobody. That happened 3 times of 3.

**Cause.** The check asks the reflectors to confirm the route of each VM whose record has a move, and a fresh boot erases that move. The reflectors then vouched for their own old table.

**Fix.** The check also names each VM that is not stopped, and whose sequence is above its first.

**Cost.** More routes in that question: after a restart of the store it may name every VM, as it already did in a fleet whose VMs had all moved. While the reflectors lack the route of any rebooted VM, no rack is called safe.

**Test.** `TestARackIsNotSafeWhileRoutesLeadThereThoughItsVMHasBeenRebooted`.

Another review repeated the case, and the rack was not called safe. It still became safe beside rebooted VMs that were lost, on a dead host or on a readdressed one, after a restart, a wipe or a restore of the store, and with agents of release 0.1. The test fails without the fix.
