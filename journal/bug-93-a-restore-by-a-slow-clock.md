# Bug 93: a restore is ignored if its machine's clock is behind an earlier restore

**State:** open.

**How it showed.** By reading, and then with three real members. A backup was restored by a clock that was a day ahead. Later one was restored onto an empty disk, by a true clock.
The command succeeded, and the store began again from the other members' disks, with the records that the restore was to replace. No confirmed write was lost.

**The cause.** [A restore takes effect once](bug-01-one-lost-disk.md), so each disk names the last restore from which it descends, by its epoch. An empty disk has only the clock to take an epoch from.
A restored disk whose epoch is not above that name is taken for an old copy of one that has been used.

**What is left to try.** No fix has been attempted. To compare the epochs for equality would let an old copy of an earlier restore overrule confirmed writes, which is worse.
Each disk would have to name all the restores that its founders have seen, which changes the members' reports and `kept.json`.

**The way on.** Restore again on the same member, once it has rejoined. Its disk then has the store's epoch, and that restore holds.

**The test:** `store.TestARestoreHoldsThoughTheClockIsBehindAnEarlierOne` is expected to fail.
