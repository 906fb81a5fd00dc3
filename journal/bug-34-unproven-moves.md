# Bug 34: a former host can have an unproven record moved

**State:** open.

**How it showed.** By reading, and in the exploration. After a wipe or a restore, a former host that lies can claim a VM while the true host is cut off. A move's permit then locks the true
host out, and the destination runs a second copy. The liar can also claim the highest sequence that its permit allows, so that after a second wipe the true host's claim is refused.
A newer backup that is restored after an older one, with a slow clock, can leave a VM `unknown`.

**Cause.** A move is permitted without the guard that stands before a boot. Nothing renews a permit whose drift has been used up.

**Fix left to try.** The census of [bug 4](bug-04-forgotten-vms.md) now tells a wipe from a restart. While the ledger is not whole, permit no move of an unproven record, and show that in the dry run. Its
price is that one dead host stops every drain after a wipe, until an operator fences it. Once all hosts have reported, give a new permit to each record that has drifted. Neither has been attempted.

**Tests.** `TestAVMThatMayRunOnAnUnheardHostIsNotMoved`, `TestACopyClaimsItsRecordFromANewerBackupThanItWasBootedFrom` and `TestALiarThatUsesUpTheDriftLocksTheTrueHostOutAfterAnotherWipe` are expected to fail.
