# Bug 700: a job ends before a stopped VM's disks have changed hands

Fixed. The test of [bug 507](bug-507-edits-during-a-stopped-move.md) found it under load: a return had exited 0, and the domain's home did not have its definition yet.
The log of another run showed a drain that ended as `drained` 33 ms before its source's label became `spare`.

A stopped VM's record moves as soon as its copy has `arrived`, and the job looked only at the record. But the VM cannot start until the source has confirmed that.
If the source's libvirt was slow, that lasted for seconds. `ferry drain` itself went on waiting for the rack to be safe, so only its job ended early; a return had no such cover.

The controller now asks the destination for a report before it moves the record. A drain or a return waits until its own copies have ended, and while the host of a VM that it has reassigned reports the move as unsettled, which is all that a new leader knows.
It costs two reports for each stopped VM, and one more for each live move that a controller has to settle.

The first try waited only for the report. With it, one run in six of bug 507's test still found no definition on the destination after a drain. That run left no log, so its cause is not known; a late report would explain it.

`TestAReturnEndsOnlyOnceAStoppedVMsDisksHaveChangedHands` freezes the source's libvirtd in that window. It failed without the fix, in one run. Its first form used a drain, and passed without the fix.
