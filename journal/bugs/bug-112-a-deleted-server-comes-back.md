# Bug 112: a restore connects a deleted external VM again

**State:** fixed.

**How it showed.** An independent review deleted an external VM, gave its address to a new VM, and put the store's disks back to before the deletion. Ferry connected the deleted interface again with no order, raised its route above its tombstone, and so left the new VM deaf.

**Cause.** [Bug 12](bug-12-restored-settings.md) was fixed only for VMs that Ferry boots. An external VM's record was believed at any age, by the loop that reconnects such VMs and by the repair of routes.

**Fix.** For a record from before the store began again, a tombstone in the routes is the later news. The host does not connect that VM, no repair outbids the tombstone, and `ferry audit` says to delete the record.
So is a later route to another place, since deleting such a VM and creating it again is how it moves.
Nor is such a VM connected while another that runs has its address.

**Cost.** After the store has begun again, a host that has lost an external VM reconnects it only once it has its routes.

**Tests.** `TestADeletedGatewayIsNotConnectedFromARestoredRecord`, `TestADeletedServersTombstoneIsNotOutbidAfterARestore` and `TestAMovedServersRouteIsNotOutbidAfterARestore`.

**Review.** An independent review repeated the case, also with the host rebooted, and the fix held. But it heeded only tombstones. If the VM had been created again behind FRR, or on a host whose agent was stopped,
its former interface was connected and took the live server's packets. Behind FRR, `ferry audit` then found nothing wrong. That is mended too, and both cases pass.


**With every table lost,** nothing showed the deletion. Each controller's register now keeps tombstones of the newest 10,000 external VMs, and the controller deletes a restored record before it can lead.
Deleting each restored external VM that the register lacks was considered, but a register may lack a VM for other reasons. The old record of a VM that was created again is deleted too, or its former interface could be connected meanwhile.
`TestARestoreBringsBackNoDeletedExternalVMAlthoughEveryTableIsLost` has both cases.
