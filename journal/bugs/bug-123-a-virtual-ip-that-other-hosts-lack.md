# Bug 123: a virtual IP is allowed before the other hosts know of it

**State:** fixed.

**How it showed.** An independent review froze both reflectors, and allowed a second VM an address. The command exited 0, but for 11 s the other hosts dropped that VM's ARP for the address, so a failover failed.

**Cause.** Every host checks who may claim a virtual IP, and the command waited only for the VM's own. The controller supplies a host that has no reflector, but a host takes a session's hold time to find that out.

**Fix.** After `--allow`, the controller gives the tenant's rights to each host that has one of its VMs, and fails if an agent that answers has not taken them within 10 s.

**Cost.** One call for each of the tenant's hosts. An agent that does not answer is passed over, so that one dead host does not fail the command; its host may drop the claims until the agent is back.

**Tests.** `TestATenantsHostsKnowOfAVirtualIPOnceItIsAllowed`.

**Tried again.** An independent review allowed and revoked an address in turn with both reflectors frozen, and allowed it with another host's agent frozen or killed. The other host took the claims after each `--allow`, and none after a `--revoke`.
