# Bug 525: a rollout reboots one rack of the control plane while another is off

Fixed. An independent review of maintenance found it.

**How it showed.** An operator had one such rack in maintenance. The rollout rebooted the other, and the fleet had no controller.

**Cause.** The rollout counted only the racks that it tended, and looked for silence only in hosts that were named one by one.

**Fix.** A named part of the control plane is out if all its hosts are silent or in anybody's maintenance, or if it is a rack that is cordoned. That blocks the other parts in the dry run, before the drain, and at the claim.

**Cost.** Such a rack is left out if the other is still out at the end.

**Tests.** `TestNoRackOfTheControlPlaneGetsItsCommandWhileAnotherIsOut`.
