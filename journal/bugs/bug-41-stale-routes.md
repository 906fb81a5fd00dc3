# Bug 41: after a wipe or a restore, a VM is running and deaf

**State:** fixed.

**How it showed.** Independent reviews found three ways.

- A VM was deleted, the store was wiped, and the VM was created again with its MAC. It got sequence 1, below the endpoints' tombstone.
- A VM was started from a restored record while no reflector answered. Its sequence was too low, and the one attempt to outbid the old route failed, and was only logged.
- A wipe forgot a stopped VM, and a new VM got its IP address. Each host that later rebooted answered ARP with whichever route came last. `ferry audit` called the old route harmless.

**Cause.** The fabric remembers what the ledger has lost, and repairing that was left to one try, or to the operator. No audit read the addresses, or looked at a forgotten tombstone.

**Fix.** Each agent reports the store's incarnation under which its table was first filled. While any table is older than the store, the leader audits and repairs the routes
until a pass finds nothing, and again when a host that it missed answers. That sign comes from the hosts, so a new leader carries on.

- A route that is ahead of the ledger is outbid.
- A forgotten route or tombstone gets a tombstone in the ledger. That would lock out a VM that does run, so it waits until every host has reported or is fenced.
- The audit reads back each route's addresses, and puts back one that is missing. It calls nothing harmless.
- A command that boots a VM succeeds only after a pass has found nothing wrong with that VM's route. After 35 s it fails with exit code 1, and the leader goes on trying.

An independent review found two ways in which that sign was missing. If every host had rebooted since the wipe, only the reflectors remembered, and they filled the new tables with the old routes.
A reflector that has outlived an incarnation now says so, in one more message that older endpoints ignore. And a table that release 0.1.0 had filled passed for one of the present store. It now counts as older.

While a repair is pending, `ferry vm list` says `running`. A second review left that as it is: the state says that the host runs the guest, which is true, and nothing of its routes, as for any VM while
the reflectors are down. The command that booted the VM has not succeeded by then, and `ferry audit` is what checks routes.

**Cost.** After the store has begun again, or after an upgrade from 0.1.0, each new leader runs one audit until every reflector has restarted and every host has rebooted. While a record that no host has claimed remains, such as that of
a stopped VM, each command that boots VMs also waits for one. If a reflector is frozen, an audit takes 10 s, and a command that also waits out the one before it has taken 20 s.

**Tests.** `TestAForgottenVMsRouteDoesNotTakeANewVMsAddress`, `TestAVMThatIsCreatedAgainAfterAWipeIsReachable`, `TestACreationWaitsUntilAnOldRouteHasBeenOutbid`, `TestTheRouteOfAForgottenVMThatMayRunIsKept`,
`TestAVMIsReachableAfterAWipeThatOnlyTheReflectorsHaveOutlived`, `forwarder.TestANewAgentKnowsWhetherTheRoutesAreWhole`,
`cli.TestARouteToNoVMFailsAnAuditOnlyWhileItsVMMayRun` and `forwarder.TestAnAddressThatHasLostItsRouteIsFound`.
