# K23: a recovery reports a failure although the guest runs

**Fixed.** An independent review of [bug 27](bug-27-queues-and-pauses-of-domains.md)'s fix found it. With the source's libvirtd dead, `ferry recover --resume` exited with 1, and the guest ran.

**Cause.** The agent asked only libvirt whether the guest ran. The keeper had resumed it at QEMU's monitor.

**Fix.** The agent asks the keeper too. It costs nothing.

**Tests.** `TestRecoverySucceedsIfTheGuestRunsWithoutLibvirt`. `TestRecoveryDoesNotSayThatADomainRunsBeforeLibvirtHasResumedIt` had required the wrong answer. It now sets a lock manager, so that its guest does stay paused.

**Runs.** Its new lab test failed without the fix, and passed three runs with it.
