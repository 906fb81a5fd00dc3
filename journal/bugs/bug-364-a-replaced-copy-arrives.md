# Bug 364: a copy that is replaced on the destination loses flushed writes

**State:** fixed. An independent review found it, and it was never in a release.

**Cause.** A restore of files, or a tool that makes them sparse, replaced the hidden file while a prepared copy waited. The move went on filling the old file, and the guest resumed on the new one.

**Fix.** The destination notes the inode of each file that it fills. It checks those at each flush, and before the disk arrives.

**Test.** `TestACopyThatIsReplacedOnTheDestinationNeverArrives`.
