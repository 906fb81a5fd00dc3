# Bug 113: a new VM gets the address of a forgotten server behind another speaker

**State:** fixed in part.

**How it showed.** An independent tester registered a server behind FRR, and put the store's disks back to before that. The next `ferry vm create` was given the server's address. Ferry then buried the server's route, and `ferry audit` found nothing wrong.

**Cause.** The ledger counts as whole once every agent has put its records back, and such a speaker has no agent. The repair of routes then took the new VM for proof that the server had gone.

**Fix.** While the routes may hold what the store has forgotten, a create or a new virtual IP first reads those that lead to other speakers, and leaves their addresses alone (`controller/pastroutes.go`). The same server can still be registered again.
Such a route is never buried unless its speaker is declared down.

**Cost.** In a fleet with other speakers, after a wipe or a restore, a create, or the start of a VM that does not run, needs a reflector and one comparison of all routes, until those are in order.

**Test.** `TestAForgottenServerKeepsItsAddress`.

**Review.** An independent tester repeated both cases, and they passed. But the server's address could still be allowed as another VM's virtual IP, which is now refused.
The tester also found by reading that `ferry vm start` booted a deleted VM which the restore had brought back with that address. A start, a reboot or a repeated create of such a VM is now refused
(`TestADeletedVMDoesNotBootWithAForgottenServersAddress`).

**Still open.** If the server has taken over the deleted VM's MAC too, its route passes for that VM's own, and `ferry vm start` boots the VM. This was found by reading, and no fix has been tried.
`TestADeletedVMDoesNotBootWithAForgottenServersMAC` shows it, and is expected to fail. By reading, nor are a restored VM's virtual IPs compared with the servers' addresses, and [bug 143](bug-143-a-deleted-vms-route.md)'s check of a drain or a stop does not know a forgotten server.
