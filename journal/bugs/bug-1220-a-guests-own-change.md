# Bug 1220: a guest's own change counts as an edit

**State:** fixed.

An independent review had a guest with `<clock offset='variable'>` keep setting its clock. Each attempt was aborted as for an operator's edit, so a tenant could hold up a drain.
The comparison now leaves out all that libvirt writes into the live XML for a guest: the clock's adjustment, a tray, a channel's state, the current MAC, and the memory that a balloon or virtio-mem leaves it.

**Test.** `TestOnlyAnOperatorsChangeCountsAsAnEdit`. Only the clock was also tried with a real guest.
