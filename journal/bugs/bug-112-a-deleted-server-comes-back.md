# Bug 112: a restore connects a deleted external VM again

**State:** fixed, unless every host's table is lost too.

**How it showed.** An independent review deleted an external VM, gave its address to a new VM, and put the store's disks back to before the deletion. Ferry connected the deleted interface again with no order, raised its route above its tombstone, and so left the new VM deaf.

**Cause.** [Bug 12](bug-12-restored-settings.md) was fixed only for VMs that Ferry boots. An external VM's record was believed at any age, by the loop that reconnects such VMs and by the repair of routes.

**Fix.** For a record from before the store began again, a tombstone in the routes is the later news. The host does not connect that VM, no repair outbids the tombstone, and `ferry audit` says to delete the record.
So is a later route to another place, since deleting such a VM and creating it again is how it moves.
Nor is such a VM connected while another that runs has its address.

**Cost.** After the store has begun again, a host that has lost an external VM reconnects it only once it has its routes. If every table has been lost too, nothing shows the deletion, and only that last check remains.

**Tests.** `TestADeletedGatewayIsNotConnectedFromARestoredRecord`, `TestADeletedServersTombstoneIsNotOutbidAfterARestore` and `TestAMovedServersRouteIsNotOutbidAfterARestore`.

**Review.** An independent review repeated the case, also with the host rebooted, and the fix held. But it heeded only tombstones. If the VM had been created again behind FRR, or on a host whose agent was stopped,
its former interface was connected and took the live server's packets. Behind FRR, `ferry audit` then found nothing wrong. That is mended too, and both cases pass.

**The rest** has the marked test `TestARestoreBringsBackNoDeletedExternalVMAlthoughEveryTableIsLost`. Deleting each restored external VM that the controllers' register lacks was considered, and not built.
A register of 8d6a4501 lacks every external VM on a host with an agent, so that would delete live ones. The register would have to keep tombstones.
