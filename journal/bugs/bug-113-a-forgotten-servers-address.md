# Bug 113: a new VM gets the address of a forgotten server behind another speaker

**State:** fixed.

**How it showed.** An independent review registered a server behind FRR, and put the store's disks back to before that. The next `ferry vm create` was given the server's address. Ferry then buried the server's route, and `ferry audit` found nothing wrong.

**Cause.** The ledger counts as whole once every agent has put its records back, and such a speaker has no agent. The repair of routes then took the new VM for proof that the server had gone.

**Fix.** While the routes may hold what the store has forgotten, a create or a new virtual IP first reads those that lead to other speakers, and leaves their addresses alone (`controller/repair/pastroutes.go`). The same server can still be registered again.
Such a route is never buried unless its speaker is declared down.

**Cost.** In a fleet with other speakers, after a wipe or a restore, a create, or the start of a VM that does not run, needs a reflector and one comparison of all routes, until those are in order.

**Test.** `TestAForgottenServerKeepsItsAddress`.

**Review.** An independent review repeated both cases, and they passed. But the server's address could still be allowed as another VM's virtual IP, which is now refused.
The review also found by reading that `ferry vm start` booted a deleted VM which the restore had brought back with that address. A start, a reboot or a repeated create of such a VM is now refused
(`TestADeletedVMDoesNotBootWithAForgottenServersAddress`).

Two more cases were found by reading, and are fixed. If the server had taken over the deleted VM's MAC too, its route passed for that VM's own. But a VM that Ferry boots is never behind another speaker, so a later route
that leads there now counts as a server's (`TestADeletedVMDoesNotBootWithAForgottenServersMAC`). And a restored VM's virtual IPs are compared with the servers' addresses too (`TestADeletedVMDoesNotBootWithAForgottenServersAddressAsAVirtualIP`).

An independent review repeated both with FRR. The virtual IP was refused, but the VM with the server's MAC booted and took its packets, in both of two runs. A reflector's audit says nothing of a record that no host has claimed, and the test's stand-in had.
So before such a VM boots, a few hosts are now asked whether its MAC's route leads to another speaker (`TestAnUnclaimedVMDoesNotBootWithAForgottenServersMAC`). The start is refused if most say so, or if none answers.
With FRR that start was then refused, the server kept its packets, and another restored VM booted.

Another independent review found two more ways to that address: `ferry recover --boot` of a deleted VM that the backup has as running, and `ferry vm adopt --join`. Both are now refused, at the same cost
(`TestADeletedVMIsNotRecoveredWithAForgottenServersAddress` and `TestADomainIsNotAdoptedWithAForgottenServersAddress`). They were shown with stand-ins for the agents, and not on real processes.

**The last cases.** A drain renewed the deleted VM's record, whose route then took the server's address as in [bug 143](bug-143-a-deleted-vms-route.md). So did `ferry vm stop` if that VM was lost.
The checks of single commands are now gone. Such a record is [quarantined](../recovery.md), and the store gives it no new permit, whoever asks. VMs that are renewed together share one comparison of the routes
(`TestADrainDoesNotRenewADeletedVMWithAForgottenServersAddress`, `TestAStopDoesNotRenewADeletedVMWithAForgottenServersAddress`). A controller that has its disk also puts the server back.

Another independent review, with FRR, found the start refused also after every agent had restarted. Before the quarantine, the drain's case showed there too: after a drain of its host, the VM with the server's MAC booted, and the server got no more packets.
