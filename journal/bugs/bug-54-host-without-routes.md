# Bug 54: a VM is moved to a host that has no routes

**State:** fixed.

**How it showed.** An independent review froze one reflector, rebooted a rack, and moved VMs there two seconds after it was back. The moves committed. One VM was
silent for 2.8 s, and lost about 1,550 requests. The judge excused that by the crash.

**Cause.** A destination staged a copy whatever its table held, so the VM's replies were dropped as `no_route`. The judge counted a rebooted host as down until it was healthy.

**Fix.** A host stages or boots a VM only once a reflector has sent it the whole table. That fact is kept in a kernel table beside the routes, so an agent that restarts
in mid-download still waits, and one that restarts with a whole table needs no reflector. A move waits. After 10 s the host tells the controller that it lacks routes.
Drains then choose other hosts, and an order that names the host is refused, in the dry run too. The judge no longer lets a power cut excuse a VM that was moved to the host after its power had returned.

A table stays whole when its sessions are lost, so that a drain can finish without reflectors.

An independent review found two gaps.

- **A host without routes could not send its VMs away,** so its drain waited for ever. That could follow an upgrade. It now can.
- **A host that is cut off lacked the routes of VMs that had been created since,** and a VM that was moved there could not answer them. Refusing such a host would stop every drain while
  the reflectors are down, and routes from the move's source would let one host draw another's traffic. So the controller gives every destination the ledger's routes to the tenant's newest VMs,
  since a cut goes unnoticed for some seconds. While a host says that it has no session, the controller also sends it its tenants' routes whenever they change.
  After 10 s without a session, plans and boots still choose such a host only for want of a better one.

A further review found three gaps in that, and a cost.

- **The routes were sent only as a move began,** which for a prepared move can be hours before its pause. They now come before each grant, and so before the turn.
- **A destination that the controller could not reach either took the VM all the same.** If its tenant has a VM that the host may lack, that attempt is now called off, and the VM goes elsewhere.
- **A cut-off host refused a new holder's claim to a virtual IP.** The call now brings those rights too. They hold until a reflector's next list, and never against a newer one.
- **Every move sent its whole tenant,** which is 4 GB for a rack of a tenant of 100,000 VMs. It now sends only the VMs that have appeared since 15 s before the host last had a session, which are usually none.

**Cost.** A move to a host that has just rebooted waits for the table: up to about 5 s if a reflector is frozen. After an upgrade from 0.1.0, a host takes no VM until it has heard from a reflector once.
A move whose tenant has just grown costs one more call, and needs its destination to answer the controller.

**Tests.** `TestAVMIsNotMovedToAHostWithoutRoutes`, `TestADrainWithoutReflectorsUsesTheHostsWhoseRoutesAreWhole`, `forwarder.TestANewAgentKnowsWhetherTheRoutesAreWhole`, a story of the judge's,
`TestAHostWhoseRoutesAreNotKnownToBeWholeCanSendItsVMsAway`, `TestADrainAvoidsAHostThatIsCutOffFromTheReflectors`, `TestAVMIsNotMovedToAHostThatLacksItsClientsRoute`
and `TestAHostThatHasJustBeenCutOffIsGivenItsNewVMsRoutes`. In `jobs`: `TestADestinationIsGivenJustTheVMsThatItMayLack` and `TestAVMGoesToAHostThatTheControllerCannotReachOnlyIfItsTenantHasNotGrown`.
For the rights: `endpoint.TestTheControllersRightsHoldOnlyUntilAReflectorKnowsBetter` and `forwarder.TestANewHolderCanBeAddedBesideTheReflectorsRights`.

A second review took the fixes out, and saw three of these lab tests fail: the first, and the two about a drain or a move with a cut-off host.
