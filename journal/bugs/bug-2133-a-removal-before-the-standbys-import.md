# Bug 2133: a host is removed before a standby has put its VMs back

**State:** fixed.

**Found by.** Reading.

**How it showed.** After a wipe, the leader's own disk was older than the standby's. `ferry host remove` saw no VM on a fenced host, and removed it.

**Cause.** The removal asked only the leader's register, and took a VM that was absent there for one that did not exist.

**Fix.** During a recovery, the removal is refused if another controller has yet to put VMs back and its backup may be later. Refusing whenever there is a standby would have stopped the removal of every empty host.

**Cost.** Such a removal waits until every host has reported or is fenced.

**Test.** `TestAHostIsNotRemovedBeforeAStandbyHasPutItsVMsBack`.
