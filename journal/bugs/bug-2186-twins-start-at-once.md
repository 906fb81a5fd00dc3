# Bug 2186: two domains with one disk start at once on one host

**Found by** an independent review of claims.

**What happened.** With the agent down, `virsh start` of a domain and of a rescue system both succeeded, and both wrote one network disk.

**Cause.** The hook looked only for running domains, and libvirt lists one only after `prepare`.

**Fix.** The hook notes a start's keys under a lock of the whole host, until the domain runs or has failed to. It costs one small file for each start.

**Tests.** `TestOfTwoDomainsThatOpenOneDiskOnlyOneGoesOn`.
