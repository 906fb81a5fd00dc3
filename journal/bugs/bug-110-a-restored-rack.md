# Bug 110: a restore puts a host back in its old rack

**State:** fixed.

**How it showed.** An independent review took a backup, moved a host to the rack r0, and restored the backup. `ferry drain r0` then moved a VM onto that host, and called r0 safe to power off.

**Cause.** The store lets a host change its rack only while it is cordoned, so the agent could not correct the restored record. It carried on under that record, and told no controller.

**Fix.** The first controller to find the restore puts back the racks that it remembers (`backup.Backup.putBackHosts`). In case the controllers have lost their disks too, an agent whose settings are refused now reports its rack.
Once a store has been wiped or restored, such a report keeps that rack from being drained or safe, and the answer says how to go on. If no controller remembers and the agent is silent, the rack comes from the signed list that other hosts keep (`TestAnotherHostsListKeepsARestoredHostInItsRack`, which failed without that).

**Cost.** An agent's status has the new field `refused_rack`. After a wipe or a restore, a host that lies can hold up another rack's drain until it is cordoned or declared down.

**Tests.** `TestARestoreTakesNoHostOutOfItsRack` and `TestARackIsNotSafeWhileARestoredHostSaysThatItIsThere`.

**Review.** An independent review repeated the case, and then also emptied the controllers' disks. The rack was not called safe, with the agent running or stopped, and the advice worked.
But `ferry audit` said nothing of that host. It now names it, and exits 1 (`TestAnAuditNamesARestoredHostThatSaysItIsInAnotherRack`).

**The second half.** Until the advice was followed, a drain could move VMs onto that host, because plans go by the records' racks. A host that disputes its restored rack now takes no VMs at all,
which also gains a liar nothing (`TestADrainMovesNoVMToARestoredHostThatSaysItIsInTheRack`).

An independent review checked that the audit's test fails without its fix.

A later audit met the second half once with the controllers' disks intact, when the restore came within half a second of the change of rack.
