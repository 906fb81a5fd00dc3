# Bug 93: a restore is ignored if its machine's clock is behind an earlier restore

**State:** fixed.

**How it showed.** It was found by reading, and then shown with three real members. A backup was restored by a clock that was a day ahead. Later one was restored onto an empty disk, by a true clock.
The command succeeded, and the store began again from the other members' disks, with the records that the restore was to replace. No confirmed write was lost.

**The cause.** [A restore takes effect once](bug-01-one-lost-disk.md), so each disk names the last restore from which it descends, by its epoch. An empty disk had only the clock to take an epoch from.
A restored disk whose epoch was not above that name was taken for an old copy of one that had been used.

**The fix.** Disks are ranked as before. What changes is the epoch that a restore takes, and what happens to one that ranks too low.

- A member notes the last restore that it has heard of in `last-restore.json`, beside its certificate. A restore on that machine goes above it, whatever the clock says and though the data is gone.
- A new machine has no such note. So each restore has a random name, and each disk lists the last 32 that are over (`internal/store/roster/restore.go`). If a restore ranks too low and is in no list, the store does not begin.
  Every member says to restore again there, which then holds, or to give the backup up. If the store is serving already, only that member stays out.
- Two members with different backups, neither of them used yet, were ranked by their clocks too. The store now waits for the operator to empty one.
- A restore lapses an hour after it was made. That went by its epoch, which may be far ahead of the clock.

To let every restore win that is in no list was considered, and is unsafe. An operator restores on one member, which then fails to boot; restores on another; and begins without the first.
When that returns, its disk is just like a new restore by a slow clock, and it would overrule confirmed writes.

**The cost.** In that story the first member used to rejoin by itself, and now stays out until its data directory is emptied. If the store has to begin again within the hour, it waits for that too.
Members' reports and `kept.json` have two new fields. A restore that an earlier release made has no name, and goes by the old rule.

**The tests.** With real members, `TestARestoreHoldsThoughTheClockIsBehindAnEarlierOne`, which also brings back an old copy of an earlier restore, and `TestARestoreOnANewMachineWithASlowClockIsNotIgnored`.
In the roster, `TestNoRestoreIsPassedOverInSilence` and `TestARestoreThatTheStoreNeverSawIsNeitherUsedNorDropped`.

An independent review tried real members, with true clocks: one backup on all three, two different ones, two restores on one member, an old copy of a restored disk, and members of the earlier release. Each ended as described.
