# Bug 7: `recover --resume` overwrites flushed writes, and starts a second writer

**State:** fixed.

**How it showed.** A guest wrote on its destination, which then lost power. After `--resume --fenced`, a counter that the guest had flushed as 42 read 16.
With a destination that was only cut off, two guests wrote one sector in turn.

**Cause.** Ferry took the operator's word, although the storage had evidence.

**Fix.** The source's agent asks the storage before it obeys (`disk/unwritten.go`), and refuses unless all of this holds:

1. The source's own lock is still there, on storage that fences a host. So no VM has booted from the image since the pause.
2. No other copy has a lock.
3. The image, or a device's lock file, has the extended attribute `user.ferry.unwritten`, with this move's ID. The destination sets that as it first proves its disk.
   It removes it, durably, before its first write, and before QEMU gets the image directly.

The note says "not written", and not "written", so that every failure leads to a refusal: a destination of 0.1.0, storage without attributes, or a VM that has moved on.
The agent makes the check, so it also covers keepers that 0.1.0 started. A boot already refused an image that another copy had locked.

A libvirt domain had the same hole, and its QEMU writes its disks unseen. So its source notes each image's size and time of writing in the pause, where it looks at them anyway (`libvirt/unwritten.go`).
It resumes only if those are unchanged, and no QEMU has a lock for writing. That is weaker than the note: it relies on the storage's clock having ticked between the source's last write and the destination's last.

An independent review found no path on which a destination writes and leaves the note. It did find that a domain's resume was refused for a file that it only reads:
a CD on a device, or a base image whose time is in whole seconds, as after a download. Only the disks that a domain writes are stamped now.
Two more safe resumes were refused for want of a note. A destination that was kept from an aborted attempt did not pin one for the next.
And a guest that moved on within a second of its arrival took its destination's note for its own, and removed it. It now removes its own before the move begins.

**Cost.** A guest's first write after a move waits for one more round trip to the storage, and a sync. Nothing is added to the pause.
`--resume` is refused, and the memory lost, in some cases that would have been safe: in the three above, and if the guest ran on the destination for more than a second without writing.
It is always refused for a domain that writes to a block device or a network disk, which keep no time, and for one whose keeper 0.1.0 started.
On NFS it waits about 90 s for a dead host's lock. On real NFS, only the refusal for a destination's lock has been seen, and no resume.

**Tests.** `TestAnInDoubtGuestIsNotResumedOnADiskThatAnotherCopyHasUsed`, `TestAnInDoubtGuestIsResumedOnADiskThatNobodyHasWritten`,
`TestAnInDoubtDomainIsResumedOnlyOnADiskThatNobodyHasWritten`, `TestAGuestMovesOnStorageThatCanKeepNoNote`, `TestAGuestThatMovesOnAtOnceCanStillBeResumed`, `TestOnlyTheDisksThatADomainWritesMustShowThatTheyAreUnwritten` and `TestTheStorageShowsWhetherAReleasedSourceMayRunAgain`.
