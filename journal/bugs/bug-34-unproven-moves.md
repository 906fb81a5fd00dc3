# Bug 34: a former host can have an unproven record moved

**State:** fixed. Moves [no longer wait for the heralds](../recovery.md#the-heralds-wait) as they do below.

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

**An independent review found** two more cases, which are mended (`controller/checkpoint`).

1. The store and every controller restarted from disks that were older than a move. That looked like a plain restart, so the lying source's claim could be moved while the destination was silent.
   Now no source gets its permit until the census names the move, and the heralds of [bug 4](bug-04-forgotten-vms.md) have that edition. Moves that begin together share one.
   - If the disks go back to before that edition, the heralds give it away. So a restart counts as plain, for moves, only once each herald has been asked and at least half have answered.
   - If they go back to after it, the census or the record names the destination. That one VM then waits for that one host, unless the leader has kept running since before the restart.
2. After a restore, a VM was moved or booted under a clock that was behind a newer backup's permit, and that backup was then restored. The VM's host could not claim the record.
   Now the census, the controllers' disks and the heralds hold a serial that no permit exceeds, and a later incarnation issues only higher ones. Serials are reserved ten seconds ahead, so few boots need an edition.

**A second review** found that the reserve undid the order of permits: while the clock was behind it, as it is for up to ten seconds after any restart of the store, a permit got the serial of one that its source had never used,
and a new VM a lower one than a deleted VM of its name. Under one leader serials now keep rising, and exceed the permits that the census names (`TestAPermitOutranksOneThatTheRecordNeverShowed`, `TestANewVMsPermitOutranksADeletedOnesWhileTheClockIsBehind`).
On real processes, drains finished beside heralds that were dead, frozen, cut off or of release 0.1, and with a herald's or the leader's disk full or stalled, at most two seconds later.

The next leader still began at the old reserve, so a VM that was deleted under one leader and created under the next could get a lower serial than it had. So could one under a single leader whose clock was put back, which was found by reading.
A leader now begins above all that has been reserved, stays above every permit that it has seen in a record or in the census, and reserves from there
(`TestANewVMsPermitOutranksADeletedOnesUnderTheNextLeaderToo`, `TestANewVMsPermitOutranksADeletedOnesAfterTheClockIsPutBack`). Each change of leader can put the serials ten seconds further ahead of the clock. Nothing reads them as times.

**What cannot be fixed.** If every machine that heard of the move is silent, lies or has gone back, those that answer are in the state of a plain restart, after which one dead host must not stop a drain.
That includes a leader which kept running, but was cut off during the move, if the store goes back to the middle of it.

**Cost.** If the store has forgotten something, and a controller has also restarted or is gone, one dead host stops all moves until `ferry host down HOST --fenced`. A plain restart of the store stops none,
unless every controller loses its disk at the same time, or the leader restarts too while more than half of the heralds are silent.
After the store has begun again, each controller keeps about 100 bytes for each VM. While VMs move, it writes its disk about twice a second.
Each batch of moves begins later, by a write to the store, one to the leader's disk, and one to the disks of 16 hosts. A herald that is frozen, or whose disk is, adds a second once, and is then not waited for.
Among 4,000 simulated hosts a batch took 0.2 s, and 1.5 s while most heralds were dead, since every host is then told. A herald that lies or is slow can add a second or two to each batch.
The first batch after a host has joined waits until all have the new list. If the store and the leader restart together, a VM whose move was open to a host that has died waits until that host is fenced.

**Tests.** `TestAVMThatMayRunOnAnUnheardHostIsNotMoved`, `TestAfterAWipeADeadHostHoldsUpOnlyTheVMsThatItMayRun`, `TestAStoreThatHasForgottenOnlyAMoveIsFoundOut`, `TestOneControllersMemoryLetsNoVMMoveAfterAWipe`, `TestADeadHostHoldsUpNoMoveIfTheStoreHasOnlyRestarted` and
`TestADrainWaitsForAHostThatMayRunItsVM`; `TestALiarThatUsesUpTheDriftLocksTheTrueHostOutAfterAnotherWipe` and `TestADriftedRecordRisesAboveItsCopy`; `TestACopyClaimsItsRecordFromANewerBackupThanItWasBootedFrom`.
The exploration no longer steps around the second case.
Those in `cli/rollback_test.go` cover the review's cases. Two of them replace tests that were expected to fail: those wrote the move or the slow permit by hand, so no fix in the controller could have reached them.

An independent review read the change to a term's first serial, and saw its two tests fail without it. No real clock was stepped.
