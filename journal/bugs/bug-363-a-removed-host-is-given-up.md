# Bug 363: removing a host gives up its local disks without a word

**State:** fixed. An independent review found it, and it was never in a release.

**Cause.** The census of [bug 269](bug-269-a-restored-store-and-drive.md) waited only for hosts that had a record.

**Fix.** The census keeps the entry of a host that is removed before it has been counted. Only `--lose-writes` ends that wait.

**Test.** `TestAHostThatIsRestoredWithTheStoreBootsNoOldDisk`.
