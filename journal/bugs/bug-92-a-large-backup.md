# Bug 92: a backup of more than 2 GiB cannot be restored

**State:** fixed.

**How it showed.** By reading, and then in a test. The store holds up to 8 GiB, and `ferry store backup` saved more than 2 GiB without a word. `ferry store restore` then called the file damaged.

**The cause.** The restore stopped reading at 2 GiB, before gzip's checksum. Had a record ended just there, it would have restored the first part as if that were all.

**The fix.** It decodes one record at a time, to the end of the file. The format is the same, and it cost nothing.

**The rest.** A backup also had to be read from the store within a minute. A list now fails only after a minute in which it got no further than before.
`TestABackupGoesOnForAsLongAsItGetsFurther` failed without that. It uses a slow stand-in for a member, and no full store was tried.

**The test:** `ledger.TestABackupOfMoreThan2GiBCanBeRead`.
