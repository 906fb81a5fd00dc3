# Bug 991: a domain that names its base cannot go to a host that has it

Fixed. An independent review of local disks found it. After an external snapshot, a domain was drained, and then its return was refused, although its base image was unchanged.

A snapshot puts the base in the persistent definition, as a `backingStore`. The list of a definition's dependencies took that for a disk that the domain writes, and so demanded the same inode on both hosts.

The destination now passes over a backing file that the move proves by its digest. The dependency keeps its name, since hosts exchange the names: a source of 8d6a4501 sends no digest for a stopped domain's base, and must still get the older check.

`TestADomainThatNamesItsBaseMovesOnlyToAnEqualOne` failed without the fix. It also shows that another base is refused. The fix costs nothing.

An independent review of the fix found that a start or an evacuation still compared inodes. They now count their own digests too, and the test starts the domain on its first host again.
