# Bug 180: route 524,289 cannot be installed

**State:** fixed. `TestAHostHoldsTheRoutesOfTwentyThousandHosts` showed it.

**How it showed.** An independent review of scale filled a host's kernel with routes. The 524,289th failed with "key too big for map".
A route that cannot be installed ends the endpoint's session, so that host would never catch up. At 30 VMs a host, the limit is 17,476 hosts.

**Cause.** The maps of routes and addresses in `network/forwarder/tables.h` have 2^19 entries, and nothing refuses the VM that would exceed them.

The same review found that the check before a power-off at 85a756e2 never passed once 390,000 dual-stack VMs had moved. It sent all their routes in one request, of at most 16 MiB. The test does not cover that.

**Fix.** The five tables have 2^20 entries. By 16 bytes for each unused entry of the two hash tables, that costs every host 16 MiB more of kernel memory.
An agent copies a table that it inherits too small, gives every port the new program, and the tunnel last (`TestANewAgentEnlargesTheTablesEvenForPortsThatItDoesNotAdopt`).
An agent of 85a756e2 cannot take over the larger tables, so going back to it needs a reboot. The test of the released tables now lets a size grow, and nothing else change.

| Also considered | Why not |
| --- | --- |
| Inherited tables keep their size until a reboot | The fleet's limit would be that of its longest-running host, and nobody could see it. |
| A second table for what the first cannot hold | Every lookup would be written twice, in C and in Go, for good. |

[Modelled hosts](../modelled-hosts.md) have no kernel maps, and so cannot show this bug.
The controller refuses a VM that would give the fleet over 1,000,000 interfaces.
