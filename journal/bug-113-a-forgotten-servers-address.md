# Bug 113: a new VM gets the address of a forgotten server behind another speaker

**State:** fixed.

**How it showed.** An independent tester registered a server behind FRR, and put the store's disks back to before that. The next `ferry vm create` was given the server's address. Ferry then buried the server's route, and `ferry audit` found nothing wrong.

**Cause.** The ledger counts as whole once every agent has put its records back, and such a speaker has no agent. The repair of routes then took the new VM for proof that the server had gone.

**Fix.** While the routes may hold what the store has forgotten, a create or a new virtual IP first reads those that lead to other speakers, and leaves their addresses alone (`controller/pastroutes.go`). The same server can still be registered again.
Such a route is never buried unless its speaker is declared down.

**Cost.** In a fleet with other speakers, after a wipe or a restore, a create needs a reflector and one comparison of all routes, until those are in order.

**Test.** `TestAForgottenServerKeepsItsAddress`.

**Review.** An independent tester repeated both cases, and they passed. But the server's address could still be allowed as another VM's virtual IP, which is now refused.
By reading, `ferry vm start` of a deleted VM that the restore has brought back with that address still boots it, and then fails with a warning about the route.
