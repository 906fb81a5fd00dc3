# Bug 2010: a restore revives a fence that was lifted

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** A backup was made while a host was fenced. The host returned, got its VM back, and was later cut off with its BMC. After a restore and a plain `host down`, the old fence stood in for the unreadable status, and the VM ran twice.

**Cause.** A fence was an entry that only the host's next report removed, and that counted whenever the host was declared down. So `host up` and a later `host down` revived it too, with no restore.

**Fix.** A fence has the incarnation under which it was proven. It counts under a later one only once the store is known to have lost nothing. Any answer ends it, and so does declaring down a host that is not down.

Dropping the fences where `takeBackDowns` notices the loss was the suggested fix. That leaves the time before the loss is noticed, and the case without a restore. The older list stays, because it also says which hosts may keep forgotten records. A list from 0.3.0 gives its fences its own incarnation.

**Cost.** After a restore, or a restart that the hosts cannot confirm, a host whose BMC is dead needs `ferry host fence --manual` again.

**Test.** `TestAFenceEndsWithItsDownMarkAndWithARestore`.
