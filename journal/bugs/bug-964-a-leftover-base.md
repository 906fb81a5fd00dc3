# Bug 964: a base image that an aborted move has left bars its VM

Fixed. An independent review of disks and domains found it.

**How it showed.** A drain came during a `blockcommit`, or was prepared between a backup's snapshot and its commit. The destination then refused the domain for good, because of a file that Ferry had put there.

**Cause.** A base gets its real name before the VM arrives, since QEMU must open it. It stayed after an abort, and Ferry overwrites no base.

**Fix.** The destination notes the inode of each base that it makes, and gives the file its source's time of writing. If the VM has not arrived since, and its source's file has another time or is now writable, the next move replaces the copy.
That needs the copy to be unchanged, unlocked, and used by no other VM or incoming move.

Deleting a base as its move aborts was considered. Each retry would then send it again.

**Cost.** One search of the host's VMs for each outdated base. A base that an agent of 8d6a4501 sent or took must still be removed by hand, as must one that came without a local disk.

**Test.** `TestAnOutdatedBaseIsReplacedOnlyIfAnAbortedMoveHasLeftIt` fails if no base counts as outdated.
