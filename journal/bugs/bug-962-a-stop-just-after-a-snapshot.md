# Bug 962: a stop just after a snapshot loses a transient domain's definition

**Fixed.** An independent review of the fix of bug 810 found it. `ferry vm stop` came 3 s after an external snapshot of a local disk of 20 GiB, and exited 0. The domain could then boot only from its base.

**Cause.** The snapshot made the disk a base, which the next description must read. The stop waited for that only if the ledger had no definition at all.

**Fix.** It also waits if the stored definition is a transient domain's, and the host still calls it unsaved after the usual 5 s.

**What stays.** A domain that is undefined and gets such a snapshot before the next save still counts as persistent. A guest can also end by itself during the reading. Either start is refused, and boots no old image.

**Cost.** Such a stop waits for up to two minutes, and is then refused [unless it is forced](bug-1000-a-forced-stop-and-a-stalled-share.md).

**Test.** `TestAStopKeepsTheSnapshotOfATransientDomain`.

**Runs.** Its new lab test failed without the fix, and passed three runs with it. The review's script passed once.
