# Bug 88: a member of the store crashes as it leaves its cluster

**State:** fixed.

**How it showed.** By reading, and then in a test. A member reads the revocations from its replica fifty times a second. If the replica stopped just before such a read, and anybody had ever been revoked,
the process ended. That is most likely when a member is revoked and the others leave. One that has restarted may have an old disk, so the store would then wait for the revoked member.

**The cause.** The member checked that the replica served, and used it a moment later. etcd panics on a read of a database that it has closed.

**The fix.** Such a read fails once the replica has stopped, and etcd closes its database only after the reads that had begun. It cost nothing.

**The test:** `replica.TestAReplicaThatHasStoppedCanStillBeAsked`.

An independent review reproduced the same panic in a caller's read, if the replica stopped after Raft had let that go on. Such a read now keeps the database open too (`replica.TestAReplicaMayStopInTheMiddleOfARead`).
