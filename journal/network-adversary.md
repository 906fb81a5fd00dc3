# An adversary's review of tenants' networks

**Decision.** The forwarder limits how large a guest's frame is and how it may be cut up, because the kernel writes segments' headers after the checks.
A router may send from any address, and a host refuses a network whose MTU its link cannot carry.

**Problem.** The checks on guests' frames had been tested only by their authors. A reviewer who had not written them played a guest that chooses every byte and
every offload header, then a router, then a host. The guest got through. Everything was reproduced in network namespaces on Linux 7.3, by writing to a TAP as a hypervisor does,
and not from inside a guest.

## What got through

| Attacker | Attack | Now |
| --- | --- | --- |
| A guest | **It forged a DHCP reply**, by asking for a later IP fragment to be fragmented. The check skips such a fragment's ports, and the kernel numbers the pieces from zero. | A fragment may not be cut up. |
| A guest | **It forged a DHCP reply**, by asking for more than 64 KiB of UDP to be fragmented. The offsets wrap around, and its data becomes a UDP header. | No frame may be that long. |
| A guest | **It beat the limit on flooding**, which counted a frame and not its segments. It delivered 15,000 broadcasts where 3,246 were allowed. One unicast frame with segments of one byte filled a neighbour's port of 16,384. | Each segment is charged, and a frame has at most 1,024. |
| A guest | **It queued frames of 400 KB**, even to itself. A port that is full of those would hold 6.5 GB of the host's memory; we queued 100. A handover would also have cut them to 9,216 bytes. | No frame or segment may exceed the largest MTU. |
| A host | **It gave its VM any virtual IPs** as it put back a lost record: outside the subnet, with control characters, or 16,384 of them, which is the whole table of the VM's next host. | The store checks them as the controller does. |
| A host | **It forged ARP** that gave a VM's address to its own VM of that tenant, and the victim received it. The threat model said that it could not get another VM's traffic. | **Not fixed.** [The threat model](../docs/threat-model.md#root-on-a-host) now says so. |

The first four are one class: what is checked is not what is delivered. An earlier fix had closed that for checksums, and had trusted the kernel with segments.
`TestCuttingUpAFrameMakesNothingThatAGuestMayNotSend` generates 600 frames from the kinds of offload, sizes and headers. Before the fix, 30 of them became DHCP replies.

Two more were found by reading. Some kernels count IPv6 extension headers into fragments' offsets, which lets those wrap within 64 KiB; this kernel did not. And a port kept
the router's right and the IPv6 address of an earlier VM with the same MAC and interface, if that port was never closed. Both are closed.

The size limit is the largest MTU of any network, and not the port's own. The port's own would cut off an adopted guest whose MTU is larger than its network's.

To stop a lying host, the receiving host would have to check frames too. We only considered that. It could check ARP against the routes, but virtual IPs are in no route, and
a third-party speaker may have real DHCP servers and routers behind it.

## What held

We found no way across tenants, and no way to overhear as a guest or a router. Reading found no way past the checks by VLAN tags, extension headers or fragments that are not offloaded, nor a way for a move to lose or double a
frame of an allowed size, beyond those that [the guide](../docs/networks.md) states. 5,000 answers to a guest that reads nothing did not keep the agent from answering another.

## A router may send from any address

A router could not send from inside its subnets, so that one which was broken into could not pose as its tenant's database.

| Use | Under that rule |
| --- | --- |
| Two routers that share the gateway with keepalived | Worked, in both families. It had never been run, and is now `TestTwoRoutersFailOverTheGateway`. |
| Hairpin NAT; routing between two tenants | Not run. The source is the router's own, or outside the subnet, so the rule allowed both. |
| A gateway that passes packets on to a second router, such as a VPN's | **Every packet was dropped** (`TestARouterPassesAGuestsPacketsToAnother`). |
| A load balancer that passes a guest's packets on unchanged | Not run, but the same packets. |

So the rule went. A router still cannot claim another VM's address in ARP or neighbour discovery, nor send an ICMP redirect in another's name, so it cannot draw traffic to itself.

## A network's MTU

Hosts do not report their links, and a report would say nothing of the switches. So the check has two halves. The agent refuses a new port whose network needs more than the host's own link carries.
`ferry doctor` sends other hosts the largest packet that the agent would accept, and warns if it is lost. A port that exists is never refused, so lowering a link's MTU does not cut off a running VM.

## What is not solved

- A libvirt domain's port is its own TAP, which queues frames before they are cut up. By our reading, a domain that stops reading can hold 1 GiB of its host's memory in each queue.
- The place of a large frame's checksum is left to the kernel to check. We have tested that only on Linux 7.3, and Ferry supports 6.7. Each agent now [proves it](bugs/bug-37-unwatched-limits.md).
