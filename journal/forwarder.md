# The forwarder

**Decision.** Each host forwards packets with eBPF programs whose state belongs to the tunnel device, so forwarding continues
without the agent. Frames for a paused VM wait in its TAP device, and the source sends them on after the handover.

**The problem.** No packet may be lost to a move, forwarding must outlive the agent, and every drop needs a reason. Kernel
VXLAN with eBPF was chosen before this entry (a map update takes 2 µs, and a bridge has no hop limit). This entry covers the
remaining choices. Figures are from 32 vCPUs with other work on a few of them.

## The tables belong to the device, and nothing is pinned

Our first design pinned maps and tcx links in a bpffs. The agent must then mount a bpffs, a power cut in the lab must
clear it, and a lab that is killed leaves it behind. A classic tc filter is owned by its device, and the filter's
program holds its maps. So a new agent asks the tunnel for its filter, the filter for its program and the program for
its maps, loads its own programs around them, and swaps the filter in one step. The state lasts exactly as long as the
host's network stack.

We also expected the filter to win on speed, since a tcx attach waits for an RCU grace period. It hardly does: medians
of 30 were 0.52 ms for tcx and 0.30 ms for the filter. What is slow is the last close of a TAP, at 51 ms (71 at worst),
so `Port.Close` does not wait for it. Making a TAP, opening its port and closing it takes 1.6 ms (`BenchmarkTAP`).

## Waiting frames go back into the TAP

The source reads the frames that the paused VM left unread, and writes them back into the TAP. The eBPF program recognises
such frames by their destination, the VM's own address, and tunnels them. They need no second protocol, and they travel the
path of the frames that are redirected after them.

The order of steps matters. Emptying the TAP and then switching the map to redirect loses the frames that arrive in between.
Switching first lets new frames overtake old ones. So the port keeps queueing while the source empties it. Once it is empty,
the source switches the map, and then reads it once more for the few frames that were already on their way in.

`TestMovesUnderLoadLoseNothing` moves a VM 20 times with pauses of 5 ms, under three clients of 20,000 frames a second
each. The table shows five runs. Each had about 36,500 frames, of which about 10,000 waited through a pause.

| | lost | duplicated | reordered, in each run |
| --- | --- | --- | --- |
| Client on a third host | 0 | 0 | 4, 19, 1, 1, 38 |
| Clients on the two hosts themselves, together | 0 | 0 | 393, 230, 138, 75, 111 |

The frames of a client on the destination host reach the VM directly as soon as it runs, while that client's earlier frames
are still on their way back from the source. Delaying the new frames to keep the order would add to the silence, so we do
not. The slowest forwarding of waiting frames in each run took 7 to 14 ms, for some 500 frames that kept coming; the first
frame leaves at once.

## A full TAP is counted by sending a clone

`bpf_redirect` takes effect after the program has returned, so the program never learns of a drop. `bpf_clone_redirect`
returns the driver's verdict. With it, "full" and "gone" are counters like the others, which survive the TAP.

## The hop limit is the outer TTL

VXLAN has no field for a hop limit, and Linux drops frames that have reserved bits set, so hosts that run FRR would drop a
frame that carried one anywhere else. Each redirect takes 8 from the TTL that arrived.

The first version dropped a frame when 8 or less were left. Its test, two hosts that each name the other, saw 23
redirects and no drop: the last one was sent with a TTL too small to cross the three switches, and died uncounted in
the underlay. A frame now always leaves with at least 16.

## Forging

A VM's frames must bear its own MAC and IPv4 address, ARP included. The waiting frames that the source writes back bear other
VMs' addresses, so they are exempt, but only while the agent has marked the port and only towards the VM itself. IPv6, VLAN
tags and broadcasts are dropped and counted, since nothing checks or floods them. VXLAN is accepted only from known hosts, by
source address: it is not encrypted, and whoever can forge an address in the underlay can forge a frame.

## A lookup can find another key's value

A review found that the kernel reuses a replaced element of a hash map at once, while a program on another CPU may still be reading it. We had
assumed that a value stays put until the program ends. It does not: the allocator only promises that the memory is still an element of that map.

`TestReplacingEntriesSendsNoFrameToAnotherTenant` replaces two tenants' entries a million times while a VM sends. Before the fix, the other
tenant got 4 frames when ports were replaced, and 42 when guests were. The agent's own lookups have the same race: 4 gave another VM's route.

Every table is now read by one function, which copies the value and believes it only when two lookups in a row agree. That also covers the
lookup that misses during a replacement. The review saw no stray frame in 806 million replacements with this method. It costs a second lookup for
each entry that is found. A test fails if any other code looks into a table.

Two other cures were only considered. A copy of the key inside each value, or a spin lock, would change the maps' layout, and a new agent
could then not take over the maps of an old one without losing frames.
