# Bug 1233: the operator's own VXLAN

A review on real hosts found that the agent exits beside another VXLAN device on UDP port 4789, although the doctor passes the host.

Two more faults were behind that one:

- If the agent came first, the operator's device could not come up. Managers make their tunnels on demand, so that is the usual order on a host that has just been rebooted.
- Ferry's nftables rule dropped all VXLAN from the host's address that its own device had not made.

**Cause.** A device that takes its tunnels' keys from a program cannot share a socket with any other kind.

**Fix.** `ferry0` stays down until the host has a route or a port, and for as long as it has another device with that port (`network/forwarder/tunnel.go`). A host without
its tunnel refuses only the VMs of tenants' networks. Its firewall lets VXLAN devices through, and still stops processes. In a fleet without such networks it has no rule for VXLAN.

| Also considered | Why not |
| --- | --- |
| A setting for the port | The whole fleet and its switches would have to change at once, and the default would still be wrong. |
| Bringing the tunnel up for the first port alone | An empty host would miss the routes that are pushed to it. |

`TestAHostForwardsBesideTheOperatorsOwnVXLAN` and `TestAnAgentStartsBesideAnExternalVXLANDevice` show it.
