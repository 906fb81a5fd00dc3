# Bug 63: tombstones are never removed

**State.** Fixed.

## How it showed

With two million deleted VMs, a list of the ledger failed at its limit of a minute. A backup, a controller and a reflector all need that list.

## The cause

Nothing deleted a tombstone, in the store, in a reflector or in a host's table. And etcd counted all the remaining keys for each page of a list, which took quadratic time.

## The fix

A list no longer counts, so its time grows only with the number of records. Two million were read in 6.9 s (one run, on a busy machine). That costs nothing.

Once the ledger has 100,000 tombstones, the leader drops about nine in ten, in two steps ten minutes apart (`reflector/prune.go`).

1. It raises the *floor* to their sequence. The store then takes no VM at or below the floor that has no record, so neither an old permit nor a late duplicate
   brings a deleted VM back. New VMs and new tombstones begin above it. This waits until every host has reported after a wipe or a restore.
2. It waits until every reflector has those tombstones, and then every host. No table has a route that they end any more, so it marks them as dropped, and deletes them.

Each reflector then forgets them, and tells its peers. A host forgets them, in its kernel too, only once all its reflectors have told it, since a session that
had stalled could still be carrying an old route. For the same reason a reflector takes no route below the floor from another, unless the ledger has its VM,
and a host takes none for an unknown VM from a datagram (`TestALateDatagramBringsBackNoForgottenRoute`).
An independent review found that the controller's call `Learn` could be held up as long. An agent now refuses one that is a minute old (`agent.TestAnAgentKnowsHowLongARequestWasHeldUp`).

Dropping tombstones by age was considered, and would let a host that is cut off for longer keep an old route. Giving new VMs the MACs of deleted ones would bound them too, but
a restore could then bring back a VM whose MAC is in use.

An independent review found two ways in which the floor took a living VM for a deleted one, so that a stopped VM was forgotten, and a running one had no record:

- The VM was created after a wipe, at the first sequence, and a backup with a floor was then restored. The floor now has the serial of the latest permit that it stands for,
  and a host may put back a VM with a later one (`TestTheFloorLocksOutNoVMThatIsNewerThanItself`).
- The floor rose after a wipe while a fenced host had yet to put back its stopped VMs. It now waits for every host that is declared down, as the second step
  does, and the leader logs whatever holds it up (`TestTheFloorRisesOnlyWhileTheLedgerHasEveryVM`).

## What it cost

- One more read for each create, and one more condition in the write that adds or deletes a VM.
- Tombstones stay while a reflector or a host is away, even one that is declared down. The leader logs which; `ferry host remove` lets it go on.
- A reflector spreads no route while it forgets them, once for each 100,000 deletions.
- A controller of an older release can create no VM once there is a floor. An older agent keeps its tombstones until it is upgraded.

## Tests

- `TestTheLedgerCanBeReadAfterYearsOfDeletions -deletions 2000000` shows the first part; at its default size it only checks that every page is read.
- `reflector.TestTombstonesDoNotStayForEver` replaces the store's test of that name, which expected a store with no controller to drop them. It also
  checks every table, and that neither the record nor the route comes back.
- `TestATombstoneStaysUntilEveryHostHasHadIt`, `TestATombstoneStaysUntilEveryReflectorHasHadIt` and `TestAHostKeepsATombstoneUntilAllItsReflectorsHaveDroppedIt`.
- `TestATableThatForgetsAgreesWithAMap`, `TestAForgottenTombstoneIsNotInherited` and `TestANewVMBeginsAboveTheTombstonesThatHaveBeenDropped`.

No lab has reached 100,000 tombstones. The review ran the pruner in one with a limit of three, across a wipe and a restore, and every audit passed.
