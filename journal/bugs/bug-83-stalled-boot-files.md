# Bug 83: a move waits until its deadline for a kernel on stalled storage

**State:** fixed.

**How it showed.** [The audit](../audit-results.md) stopped the server of a guest's disk and initrd, and asked for a move. That should abort after 10 s, and name the disk (P79).
It waited until its deadline, and said only that this had passed. The guest ran on.

**The cause.** A destination opened the guest's kernel and initrd with no limit in time, and before it looked at the disk, for which it has one.

**The fix.** It looks at the disk first, and gives the other files the same 10 s. It cost nothing.

**Tests.** `TestAHostGivesUpOnAKernelWhoseStorageHasStalled`, and the audit's story `guests-storage-stalls`.
