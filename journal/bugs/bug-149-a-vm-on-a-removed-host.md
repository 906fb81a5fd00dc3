# Bug 149: a VM is started on a host as it is removed

**State:** fixed.

**How it showed.** An independent review gave `ferry host remove` within 40 ms of a `ferry vm create` or `start` for that host. In 8 pairs of 22 the VM's record named the removed host, and in 3 of those both commands exited 0.

**Cause.** The removal looked for VMs, and deleted the host's record several calls later.

**Fix.** It looks again, and deletes the record, under the lock that creates and starts hold while they place a VM.

**Cost.** Creates, starts and new jobs wait for a removal's writes.

**Test.** `TestAHostIsNotRemovedWhileAVMIsBeingCreatedThere`.

A second review found that after a wipe the removal itself could put a dead host's VMs back, after it had looked for them. The second look mends that too. A third repeated both cases on real processes: in 14 pairs, one of the two commands was refused each time.

The third also found another way in, on real processes. After a wipe, a dead host was fenced and removed while another host was silent. When that one reported, the controllers put the VMs back on the removed host.
They could be neither started nor deleted, and every create was refused, until a host was added at the old address. The removal is now refused while the leader's register has a VM to put back there
(`TestAHostIsNotRemovedBeforeItsVMsArePutBack`), so it waits until every other host has reported or is fenced. By reading, a VM that only a standby's register has can still come back on a removed host, and the refusals then say how to go on.

A fourth review repeated that case on real processes. The removal was refused until the VM had been put back and started elsewhere, and then it went through.
