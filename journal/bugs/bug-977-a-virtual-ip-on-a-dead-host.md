# Bug 977: a dead host fails `ferry vm virtual-ip` for good

Fixed. An independent review of clients found it.

**How it showed.** The command failed for a VM on a dead host, and again after the `host down` that it advised.

**Cause.** It asked every host.

**Fix.** It passes over a fenced host, and one that is declared down unless it revokes. The advice is now to fence the host.

**Test.** `TestAHostThatWasAwayHearsOfARevokedVirtualIP`, which failed without the fixes of bugs 976 and 977, and passed 20 times under load.
