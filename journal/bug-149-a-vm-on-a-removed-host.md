# Bug 149: a VM is started on a host as it is removed

**State:** fixed.

**How it showed.** An independent tester gave `ferry host remove` within 40 ms of a `ferry vm create` or `start` for that host. In 8 pairs of 22 the VM's record named the removed host, and in 3 of those both commands exited 0.

**Cause.** The removal looked for VMs, and deleted the host's record several calls later.

**Fix.** It looks again, and deletes the record, under the lock that creates and starts hold while they place a VM.

**Cost.** Creates, starts and new jobs wait for a removal's writes.

**Test.** `TestAHostIsNotRemovedWhileAVMIsBeingCreatedThere`.
