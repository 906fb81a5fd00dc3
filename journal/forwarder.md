# The forwarder

**The problem.** No packet may be lost to a move, forwarding must outlive the agent, and every drop needs a reason.
Kernel VXLAN with eBPF was chosen before this entry (a map update takes 2 µs, and a bridge has no hop limit). What was
left to decide is below. Figures are from 32 vCPUs with other work on a few of them.

## The tables belong to the device, and nothing is pinned

The starting design pinned maps and tcx links in a bpffs. Then the agent must mount one, a power cut in the lab must
clear it, and a lab that is killed leaves it behind. A classic tc filter is owned by its device, and the filter's
program holds its maps. So a new agent asks the tunnel for its filter, the filter for its program and the program for
its maps, loads its own programs around them, and swaps the filter in one step. The state lasts exactly as long as the
host's network stack.

We also expected the filter to win on speed, since a tcx attach waits for an RCU grace period. It hardly does: medians
of 30 were 0.52 ms for tcx and 0.30 ms for the filter. What is slow is the last close of a TAP, at 51 ms (71 at worst),
so `Port.Close` does not wait for it. Making a TAP, opening its port and closing it takes 1.6 ms (`BenchmarkTAP`).

## Waiting frames go back into the TAP

The source reads what the paused VM left unread, and writes it back. The program knows such frames by their
destination, the VM's own address, and tunnels them. They need no second protocol, and they travel the path of the
frames that are redirected after them.

The order of steps matters. Draining and then flipping the map loses what arrives between. Flipping and then draining
lets new frames overtake old ones. So the port keeps queueing while it is drained, is released once it is empty, and is
then swept for the few frames that were already on their way in.

`TestMovesUnderLoadLoseNothing` moves a VM 20 times with pauses of 5 ms, under three clients of 20,000 frames a second
each. Five runs, of about 36,500 frames, of which about 10,000 waited through a pause:

| | lost | duplicated | reordered, in each run |
| --- | --- | --- | --- |
| Client on a third host | 0 | 0 | 4, 19, 1, 1, 38 |
| Clients on the two hosts themselves, together | 0 | 0 | 393, 230, 138, 75, 111 |

A client on the destination is delivered to directly as soon as the VM runs, while its earlier frames are still on their
way back from the source. Holding it up to keep order would add to its silence, so we do not. The slowest hand-over in
each run took 7 to 14 ms, for some 500 frames that kept coming; the first frame leaves at once.

## A full TAP is counted by sending a clone

`bpf_redirect` takes effect after the program has returned, so the program never learns of a drop. `bpf_clone_redirect`
returns the driver's verdict. With it, "full" and "gone" are counters like the others, which survive the TAP.

## The hop limit is the outer TTL

VXLAN has no field for one, and Linux drops frames with reserved bits set, so any other place would shut out FRR's hosts.
Each redirect takes 8 from the TTL that arrived.

The first version dropped a frame when 8 or less were left. Its test, two hosts that each name the other, saw 23
redirects and no drop: the last one was sent with a TTL too small to cross the three switches, and died uncounted in
the underlay. A frame now always leaves with at least 16.

## Forging

A VM's frames must bear its own MAC and IPv4 address, ARP included. Handed-over frames bear other VMs' addresses, so they
are exempt, but only while the agent has marked the port and only towards the VM itself. IPv6, VLAN tags and broadcasts
are dropped and counted, since nothing checks or floods them. VXLAN is accepted only from known hosts, by source
address: it is not encrypted, and whoever can forge an address in the underlay can forge a frame.
