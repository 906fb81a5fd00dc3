# Broadcast and multicast through a move

**Decision.** The sender's host copies a broadcast or multicast once for each VM of the tenant, and addresses each copy to that VM's MAC. Ferry's own hosts
therefore use no type-3 routes, and the reflectors make those only for other speakers.

**Problem.** keepalived advertises by multicast, and announces a failover by broadcast. Ferry dropped both. Carrying them must not break the fifth promise: a move
may neither lose such a frame nor deliver it twice.

| Option | Outcome |
| --- | --- |
| One copy for each host, by type-3 routes, as EVPN ordinarily does. Only considered. | During a move, the source and the destination each get a copy, or only one does, depending on which routes the sender has. The source's copy waits through the pause and is handed over. The two hosts would have to agree, frame by frame, on which of them delivers. |
| Multicast in the hosts' network. Only considered. | The same flaw, and the switches must take part. |
| **One copy for each VM** | A copy is an ordinary frame. It follows one route, waits through a pause, and is redirected. The handover needed no new code. |

`TestMovesNeitherLoseNorDoubleAMulticast` sends numbered multicasts from the source, the destination and a third host, through moves that commit and moves that abort.

**The price** is bandwidth and CPU in proportion to the tenant's VMs, and not to its hosts. A tenant's VMs are mostly on different hosts, so the two differ little. One frame to 1,000 VMs
takes the sender's host 3.7 to 3.9 ms on a busy machine (`BenchmarkFlood`), so each port is charged for its copies and their bytes, and a tenant of more than 4,096 VMs floods nothing. The limits
are guesses. ARP and neighbour discovery for a VM's own address, and DHCP, are answered on the host, and never flooded.

A guest sees its own MAC as the frame's destination. RFC 6085 allows that for IPv6, and Linux, keepalived and ping accept it in both families.

A host lists the members of only those tenants that have a port on it. A member keeps its number in the list for as long as it exists, so a change to the list cannot make a frame skip another member.

**Other speakers** flood only by type-3 routes. A reflector derives those from the type-2 routes and the open moves, so no host can ask for a tenant's broadcasts by advertising one. A destination's
route is sent when the move opens, because FRR acts on a route about 50 ms late. What such a speaker floods is one copy for each host, so a move can lose or double it. We have not measured how often.
