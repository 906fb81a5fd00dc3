# Bug 104: a store of large records cannot be backed up

**State:** fixed.

**How it showed.** An independent review found it. With 2,200 documents of 1 MiB, a backup failed after a minute with "the store did not answer", and the member's memory had peaked at 14 GiB.

**The cause.** A page of a list was 4,096 records, whatever their size. The member needed more than the ten seconds that a caller allows for a page, and each new try began it again.

**The fix.** A page also ends at 2 MiB, and the member reads it 32 records at a time. The same backup then took 20 s on three busy cores, and the member peaked at 7 GiB, its mapped database included.
The protocol is the same. The backup's [limit of a minute](bug-92-a-large-backup.md) has gone since.

**The test:** `replica.TestAPageOfLargeRecordsIsSmall`.

An independent review read the fix, and saw the test fail without it. The large backup was not repeated.
