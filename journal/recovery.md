# One recovery for a store that may have forgotten

The leader takes checkpoints, which show whether a store that has begun again is intact. If it is, a dead host holds up nothing. If not, the store itself refuses
new names, addresses and disks until every host has reported, and one pure function says what to put back and what to quarantine.

## The problem

Nine bugs were open around wipes and restores: 106, 110, 113, 116, 118, 134, 155, 158 and 176. An independent review of the design traced most of them to one habit.
Each command guarded itself, with its own choice of checks. Bug 113 existed because a drain lacked a check that a start had.

The review also found that each batch of moves waited for the leader's disk and for those of 16 hosts, the heralds. And a stress test found bug 176: with one host dead,
a plain restart of two store members made `vm start` and `vm reboot` fail on every host, in three runs of three.

## What was built

| Part | Where | What it replaced |
| --- | --- | --- |
| One state, and one pure `Reconcile` | `controller/recovery` | The decisions in package `census`, and five calls of three checks for forgotten servers |
| The store enforces that state and the quarantine | `store/rules/recovery.go` | Nothing. It stands behind the commands' own checks, which give the better messages. |
| One gate for every new permit of a VM that does not run | `clearForRenewal` | The separate checks of a stop and of a drain |
| One loop that takes checkpoints | `controller/checkpoint` | Five paths, for permits, creations, deletions, a new leader's first boot and finished moves |
| The controllers' backups include other speakers and their servers | `controller/backup` | Adding and registering them again by hand after a wipe |

The store tells a command from a put-back by the leader's term, which fences every command's write. So a new command is covered without knowing of the rule.

The quarantine follows the evidence, and is not decided once. A one-time verdict goes stale: the only host that still has a forgotten server's route may answer after the recovery has ended.
Only a record that the routes contradict is quarantined. To quarantine every record that nobody confirms would need an operator's word for each stopped VM of a lost host, and would
get in the way of whoever restores a backup to undo a deletion.

### Bug 176

The old code knew that the store had lost no creation and no move, but not that it had lost no *boot*: a start within ten seconds of the last reserve of serials left no trace outside the ledger.
So it was right to refuse. Simply trusting the old counts would have booted a second copy (`TestNoSecondCopyBootsIfOnlyAStartIsForgotten`).

Now no VM boots until a checkpoint covers its record. The checkpoint comes after the write, since a copy of the ledger from between an earlier checkpoint and the write would pass for current.
A store is *intact* if a controller's backup agrees with it, no herald has a later checkpoint, and the records explain every route to a host that has not reported. The heralds need not answer if every controller has kept running.
A backup that is one count behind agrees too, because the power can fail between the ledger's write and the disk's.

An intact store still holds up one kind of VM, if the controllers have restarted too: one that was being moved to the dead host. Only its source says that the move came to nothing.

The floor of sequences now waits only for a host that was fenced during a recovery. Dropping tombstones still waits for a silent host, whose table may have a route that they end,
but no longer for one that is fenced. It used to need the host's removal.

### The heralds' wait

[Bug 34](bugs/bug-34-unproven-moves.md) needs somebody outside the store and the controllers to know that a move may have happened.

| Option | Why not, or why |
| --- | --- |
| Let a move keep the rank of its VM's last permit, and tell nobody | A former host that lies could have its stale copy moved after a wipe. That is bug 34. |
| Tell the heralds of every planned move when the order is accepted | After a power cut in mid-drain, each VM that was only *planned* for a dead host would wait for it. |
| Tell the heralds only in the background | Tried by accident, when the order's checkpoint was left out. `TestAMoveIsNotForgottenIfTheControllersGoBackWithTheStore` failed. |
| Begin a checkpoint for each order before its VMs are measured | That hides the wait best, and was built. The simulation then found an order that was refused, and had changed the ledger (seed 558326483). |
| **One checkpoint for the order, begun as it is accepted; the rest in the background** | A move waits for one write to the ledger, which names its destination. An order's first moves also wait until most heralds have its checkpoint. |

`BenchmarkWait` gives the mean of 20 waits. It has a real store and a real leader's disk, and hosts with neither network nor disk. The three runs had four cores of a machine whose load was about 200, so only the ratios mean much.

| Hosts | A whole checkpoint, as each batch used to wait for | A move's permit |
| --- | --- | --- |
| 8 | 57, 41 and 28 ms | 40, 4 and 17 ms |
| 4,000 | 691, 379 and 149 ms | 8, 7 and 3 ms |

The heralds then heard of a later move up to half a second after it had opened. If all the control plane's disks went back into that time, a lying source could have its stale copy moved.
The routes gave that away in most cases (`TestAStoreIsNotTakenForIntactIfARouteContradictsIt`), but not if the tables lacked the move's route. `TestAMoveIsNotForgottenIfAllGoBackToJustBeforeItsPermit` showed it.

So moves are now written ahead (`checkpoint/plans.go`). The order's checkpoint covers its plan: each VM's destination, in one document for each source. A permit for a planned move waits for no herald.
A permit for any other waits for one checkpoint, and a running job has its changed destinations written ahead once a second. Every copy of the ledger thus has the plan, has the permit, or is older than what the heralds hold.
The serials that the heralds know to be reserved had the same window, and a permit above them now waits too.

This is the second option of the table, and its cost cannot be avoided. Suppose that a move can begin with no word to anybody outside the control plane. Then a restart just before the move, and a return to that moment
after the move, look the same to everybody but the source, which lies, and the destination, which is silent. Either the VM waits in both cases, or it is moved in both.
So one must accept a wait in each move, bug 34, or this: if the store and every controller restart together, a VM that was planned for a host which dies at that time waits until that host reports or is fenced.
To keep that small, the leader withdraws a planned move within a second of finding its destination silent, and a job's plan a minute after its last move began.

### Bug 181

The simulation's hosts kept no lists, so its moves had never waited for a herald. Once they did, a fresh seed cut a herald off, and cancelled a move during the second that it waited.
The source was then told to begin all the same, and a cut kept the cancellation from it. A move that has been cancelled is now not sent (`TestAMoveThatIsCancelledDuringItsOrdersCheckpointNeverBegins`).
Nor does an order wait that second any more: once most heralds have its checkpoint, the others get 20 ms.

## What was proposed, and not built

The review proposed to replace about 3,700 lines by 1,500. That was weighed on paper against the tests of the fixed bugs, and the controller's part has instead grown from about 3,500 lines to 4,100.

- **Every incarnation begins by recovering.** One dead host would then block all boots after any restart, which is bug 176.
- **No deletion, and no change of settings, during a recovery.** Then `Interim` and the absences could go. But the runbook and some twenty tests rely on both while a host is away.
- **A backup of the whole ledger in place of the register.** Tombstones and the floor cannot simply be put back. The floor would lock out the claims of running VMs, and a tombstone would undo a restore
  that was meant to undo a deletion. Each kind of record would need its own rule again.
- **A restore as an import into a running store.** The guide's steps restore onto a stopped member, and must keep working. That member would hold a file to import when it next starts, and a late start or an old copy
  of its disk would overrule confirmed writes just as a restored disk can. The import would thus need all of today's ranking, and remove none. [Bug 134](bugs/bug-134-a-restore-overrules-a-waiver.md) was closed by ordering the two commands without clocks.

## Continuous backups

Each controller now keeps a backup of the whole ledger (`ledger/continuous.go`), which `ferry store restore` reads. So jobs, schedules and history no longer depend on an operator's last backup.
It does not replace the register, for the reasons above.

A snapshot every few minutes would have been simpler, but reads every record of an idle fleet again and again. The file is instead one snapshot, followed by one gzip stream for each second's changes.
A stream that a crash has cut short is left out. Each incarnation has its own file, so a wiped store does not overwrite the backup that would mend it.

## What a restart that lost nothing still holds up

If the store and every controller restart together, and more than half of the heralds do not answer, no VM that the store holds only on its host's word moves or boots until the silent hosts report or are fenced.

The controllers' backups cannot show that nothing was lost, because they may have gone back with the store. A checkpoint may have reached only the silent heralds. Everybody who answers is then in the same state as after a plain restart,
and a VM may run on a silent host. Only telling every host of every checkpoint would make any one answer enough, and each boot would wait for the slowest of thousands.

## Cost

Each start and reboot waits for a checkpoint, as a create always has. Boots that come together share one. The store reads two more records for each create.
After a wipe or a restore, the first new permit of each VM waits for a few hosts' tables.

## Tests

Those in `cli/intact_test.go` and `cli/externals_test.go`, `rules.TestTheStoreHoldsEveryCommandToTheRecovery`, `TestCheckpointsFollowAnOrdersMovesAndDoNotHoldThemUp` and
`TestAServerBehindAnotherSpeakerOutlastsAWipeUnlessItWasDeleted`. Two older tests expected bug 176's refusal after a plain restart. They now expect it after a restore, and after a restart with no controller's disk.
