# Bug 764: a template leaves a linked clone of the other kind

Fixed. An independent review of local disks found it.

**How it showed.** A drain took a stopped template's disk away, and exited 0. Its clone had to stay, and could no longer boot. One of the two was a domain, and the other Ferry's own guest.

**Cause.** Only a domain asked who reads its disks, and it asked only about domains.

**Fix.** The source of any stopped VM now looks for readers among its domains, and among the guests whose records it keeps. It looks in the dry run, at the offer, and just before the disks change hands.

**Cost.** Each look reads the headers of the host's qcow2 guests.

**Tests.** `TestATemplateStaysWithACloneOfTheOtherKind` failed without the fix, in its first half. `TestAGuestsLocalDiskStaysWhileAnotherVMsOverlayIsOnIt` is the cheap one.
