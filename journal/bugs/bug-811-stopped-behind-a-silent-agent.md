# Bug 811: a stop succeeds for a domain that runs behind a silent agent

**Fixed.** An independent review of the fixes to disks and domains found it. The agent was down, and `virsh start` booted a stopped domain. `ferry vm stop` exited 0, and the guest ran on.

**Cause.** Bug 697's fix trusted a silent host's last report.

**Fix.** The stop is refused, unless the host is known to be off or has been declared down.

**Cost.** A repeated stop of a stopped domain fails while its agent is away.

**Test.** `TestNoDomainIsCalledStoppedWhileItsAgentIsSilent` failed without the fix. The review's script passes with it.
