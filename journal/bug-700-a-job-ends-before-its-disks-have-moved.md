# Bug 700: a job ends before a stopped VM's disks have changed hands

Fixed. The test of [bug 507](bug-507-and-551-a-stopped-move-without-guards.md) found it under load: a return had exited 0, and the domain's home did not have its definition yet.
The log of another run showed a drain that ended as `drained` 33 ms before its source's label became `spare`.

A stopped VM's record moves as soon as its copy has `arrived`, and the job looked only at the record. But the VM cannot start until the source has confirmed that.
So a drain could call a rack safe whose loss of power would have stranded the VM. If the source's libvirt was slow, that lasted for seconds.

The controller now asks the destination for a report before it moves the record. A drain or a return waits while the host of a VM that it has reassigned reports the move as unsettled. That holds for a new leader too.
It costs two reports for each stopped VM, and one more for each live move that a controller has to settle.

`TestADrainEndsOnlyOnceAStoppedVMsDisksHaveChangedHands` freezes the source's libvirtd in that window. It failed without the fix.
