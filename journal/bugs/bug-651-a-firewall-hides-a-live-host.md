# Bug 651: a firewall hides a live host

Fixed. An independent review of the stated limits listed it as K15, and showed it on a lab.

**How it showed.** A host's agent was dead, its client was quiet, and a firewall dropped TCP port 7408. A drain exited 0, and the client's next requests went to the rack that was off.

**Cause.** The probes missed the host, so it passed for dead.

**Fix.** [Its kernel is sent the routes](bug-275-a-link-returns-without-its-agent.md) through the tunnel, before the place is called safe and from then on. That entry has the cost, and what is left of a host that hears nobody.

**Test.** `TestAHostThatNoProbeReachesGetsItsRoutesFromANewLeader`.
