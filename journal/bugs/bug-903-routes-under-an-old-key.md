# Bug 903: a leader passes over a host that would refuse its routes

Fixed. An independent review found it by reading.

**Cause.** The ledger had one list of the hosts that take [pushed routes](bug-275-a-link-returns-without-its-agent.md) for each authority. In a rotation, a leader that had yet to switch went by its own list, although another had changed the hosts' keys since.

**Fix.** The ledger says whose key each host has. That came with the fix of [bug 777](bug-777-a-host-that-died-before-the-upgrade.md) for rotations.

**Test.** A case of `TestASilentHostGetsRoutesUnderTheKeyThatItLastTook`. It needs a new setting of the tracker, and so was not run without the fix.
