# Bug 38: `safe` is said of a rack that runs VMs, and holds and exclusions miss a host that joins it

**State:** fixed.

**How it showed.** A host joined a rack that was `safe`, took a VM, and the status stayed `safe`. So it did when a host that had been declared down
came back with its VMs. `--exclude r1` let VMs go to a host that had joined r1 since the order.

**Cause.** A rack was a list of hosts that was made once, and nothing checked a place again once it was safe.

**Fix.** Whenever the controller works out the holds, a maintenance that holds a rack takes in the hosts that stand there now (`job/racks.go`).
An exclusion keeps the places that were named, and is widened in the same way. A schedule's dry run sees the rack's new hosts too.

`safe` is taken back, with an event, when a host joins, when a host there reports a copy or a domain, or when one that has VMs is no longer declared
down. Silence takes nothing back, since a safe host may be powered off. A check during which the rack's hosts changed does not say safe.

An independent review found that a host had no hold in its record while an earlier `ferry move --to` named it, even after the drain had ended `partial`.
The hold is now recorded at once, in the form that lets moves in, as it does for a return. It seals the host when that move has ended, and only then can the
place be safe (`TestAHostIsHeldButNotSealedWhileAnEarlierOrderMovesAVMThere`).

The simulation once had `ferry recover --boot` boot a VM on a host that had been safe. That host had lied that it held the VM in doubt, and `safe` had been
taken back for that reason three seconds earlier. A VM that is lost is not booted on a held host, so nothing was changed.

**Cost.** A maintenance's record has the new field `excluded_places`. One from before the upgrade excludes only the hosts that it had listed, unless
its job names the places. The status follows a host's report by a second or two.

**Tests.** `TestARackIsNoLongerCalledSafeOnceAHostThereRunsAVM`, `TestARackIsNoLongerCalledSafeOnceAHostThatWasDeclaredDownIsFoundRunning`,
`TestAHostThatJoinsAHeldRackIsHeld`, `TestSafeIsTakenBackWhenASilentHostIsDeclaredUpAgain`, `TestAnExcludedRackExcludesAHostThatJoinsIt`, and the simulation's rule `safe`.
