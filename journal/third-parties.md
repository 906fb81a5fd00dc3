# Moving a VM under FRR without losing a packet

**Decision.** When a VM moves, Ferry sends third-party EVPN speakers the new route at once, and withdraws the old route a
second later. With an immediate withdrawal, FRR briefly deletes the forwarding entry and can lose a packet.

**Problem.** A server behind FRR 8.4 pinged a VM every 2 ms through 30 moves, and in 3 runs of 10 lost one ping. A capture
showed the request enter FRR's VXLAN device and never leave it. `bridge monitor fdb` showed why: at nearly every move zebra
deleted the entry and added it again. The gap is so short that pings seldom find it, so the test now watches for the deletion
itself.

| What FRR was sent | Moves with a deletion |
| --- | --- |
| One route distinguisher for all hosts, so that the new route replaces the old in place (19877ac) | every move that we looked at |
| One route distinguisher for each host: the new route, and right behind it the old one's withdrawal | 28, 19 and 24 of 30 |
| **The same, with the withdrawal a second later** (23c1ebe) | 0 of 90, and no ping lost |

The first looked the safest, being one message, and was our wrong guess. The second is what the textbook says. zebra's log
showed it being told of the withdrawal *before* the route that had come first. We believe that bgpd cannot use a route
until zebra has resolved its next hop, and a host with no other VM is a next hop that it has never seen. A drain onto empty
hosts is just that case.

Ferry's own endpoints need no withdrawals, which would make a burst half as large again. So the shared log has none, and for each
third party the reflector keeps a table of what it has said, and translates (`reflector/plain.go`). That costs 3 MiB a peer. It
also means that a speaker with no memory of sequences is never sent an older route.

As a reflector in the benchmark, FRR first took 112 s to sync 1,000 endpoints. That was our mistake: we had set
`coalesce-time 0`, and a hold time of 9 s. With its default and 180 s it took 12 s (busy machine, one run each), and that is
what Ferry is compared with.
