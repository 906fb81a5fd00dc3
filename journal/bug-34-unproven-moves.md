# Bug 34: a former host can have an unproven record moved

**State:** fixed in part.

**How it showed.** By reading, and in the exploration.

1. After a wipe or a restore, a former host that lies claimed a VM while the true host was cut off. A move's permit then locked the true host out, and the destination ran a second copy.
2. The liar claimed the highest sequence that its permit allows. The true host went higher, and after a second wipe the store refused its claim.
3. A VM was booted from an old backup under a slow clock. When a newer backup was restored, its copy could not claim the record.

**Cause.** A move was permitted without the guard that stands before a boot. A host asked for more drift than the store allows. A boot's sequence was not far enough above the newer backup's to show that it came later.

**Fix.**

1. While the ledger is not whole ([bug 4](bug-04-forgotten-vms.md)), a reclaimed record moves only once every host has reported or is fenced. `ferry move` refuses, and a drain waits and says why.
   One dead host would then stop every drain, so the controllers recall where each VM was when the store went away (`inventory/former.go`). A VM moves at once if they recall it on the host that has claimed it.
   One controller may have been cut off, so they exchange their last 64 changes through the census, and must all have the same digest. A claim that contradicts a controller's memory waits even if the ledger seems whole.
   Within a second of a move, the leader also raises a count in the census and on its disk, so that a store whose disks have all gone back to before that move does not pass for restarted.
2. A host claims no more than its permit allows. If its copy is higher, it has the record but does not yet use it (`handover.ErrDrifted`). The leader's repair of routes raises the record above the copy, and gives it a new permit once all hosts have reported.
3. A boot from an unproven record raises the sequence by 64,000, and not 1,000. Its permit then outranks any backup that is up to 63,000 sequences, or some sixty restores, ahead.

**An independent review found** that two cases stay open.

1. The store and every controller restart from disks that are older than a move, and no VM has been created since. That looks like a plain restart, so the lying source's claim can be moved while the destination is silent.
   The count follows a move, so the store's disks alone will do if the controllers stop within that second. The fix left to try is to tell the heralds of [bug 4](bug-04-forgotten-vms.md) before each move is permitted,
   and to hold back any VM that the ledger shows in a move with a silent host.
2. After a restore, a VM is moved under a clock that is behind a newer backup's permit, and that backup is then restored. The VM runs on, but its host cannot claim the record. A boot meets this only if the backup is over 63,000 sequences ahead.
   The fix left to try is to keep the highest serial with the controllers and the heralds, and to issue none below it.

**Cost.** If the store has forgotten something, and a controller has also restarted or is gone, one dead host stops all moves until `ferry host down HOST --fenced`. A plain restart of the store stops none,
unless every controller loses its disk at the same time.
After the store has begun again, each controller keeps about 100 bytes for each VM. While VMs move, it writes its disk once a second.

**Tests.** `TestAVMThatMayRunOnAnUnheardHostIsNotMoved`, `TestAfterAWipeADeadHostHoldsUpOnlyTheVMsThatItMayRun`, `TestAStoreThatHasForgottenOnlyAMoveIsFoundOut`, `TestOneControllersMemoryLetsNoVMMoveAfterAWipe`, `TestADeadHostHoldsUpNoMoveIfTheStoreHasOnlyRestarted` and
`TestADrainWaitsForAHostThatMayRunItsVM`; `TestALiarThatUsesUpTheDriftLocksTheTrueHostOutAfterAnotherWipe` and `TestADriftedRecordRisesAboveItsCopy`; `TestACopyClaimsItsRecordFromANewerBackupThanItWasBootedFrom`.
The exploration no longer steps around the second case.
For what is open, `TestAMoveIsNotForgottenIfTheControllersGoBackWithTheStore` and `TestASlowClocksPermitOutranksAnyNewerBackup`.
