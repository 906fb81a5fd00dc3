# Bug 180: route 524,289 cannot be installed

**State:** open. `TestAHostHoldsTheRoutesOfTwentyThousandHosts` shows it.

**How it showed.** An independent review of scale filled a host's kernel with routes. The 524,289th failed with "key too big for map".
A route that cannot be installed ends the endpoint's session, so that host would never catch up. At 30 VMs a host, the limit is 17,476 hosts.

**Cause.** The maps of routes and addresses in `network/forwarder/tables.h` have 2^19 entries, and nothing refuses the VM that would exceed them.

The same review found that the check before a power-off at 85a756e2 never passed once 390,000 dual-stack VMs had moved. It sent all their routes in one request, of at most 16 MiB. The test does not cover that.

**Fix.** None yet. Larger maps cost kernel memory on every host, and must replace those that an upgraded agent inherits. The controller should also refuse a VM beyond the limit.
[Modelled hosts](modelled-hosts.md) have no kernel maps, and so cannot show this bug.
