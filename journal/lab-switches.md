# How the lab models switches

**Decision.** The lab's switches route packets instead of bridging them, and each link is shaped by `htb` with three strict
priorities. Measured, the links carry their nominal rate, and marked bulk traffic barely delays tenants.

**The problem.** A drain's time is judged against the links' rates, so a link that carries more than its rate flatters Ferry, and
one that carries less hides what it could do. Faults must be silent, as a pulled cable is. And the lab may use only
what every kernel we run on has: `htb`, `tbf` and `pfifo`, but no `netem`, `fq` or `prio`.

All figures are from Linux 7.3 on 32 vCPUs, a few of which had other work. Each is one run of 3 s, from
`go test -run - -bench Bulk -benchtime 3s ./internal/lab/topology`. A path between racks crosses four shaped ports.

## Switches route; they do not bridge

Our first design had a bridge in each switch. We did not build that one, for three reasons found on paper:

- The kernel has one neighbour table for all namespaces, of 1,024 entries by default. On one Ethernet, 33 nodes that all talk
  fill it, and 4,000 endpoints with two reflectors need 16,000. Raising it means changing the machine. With a route for each
  node, and one next hop for each cable, the lab takes two entries a link, and the thousands of simulated endpoints need only
  one route.
- A cut between two sets of nodes is then a `blackhole` rule. On a bridge it needs nftables or a program of our own.
- Real EVPN underlays are routed.

A switch is still a process that owns a namespace, and the kernel still forwards for it.

## Links carry their rate

Each end of a veth has an `htb` with a millisecond of credit. Its three queues have almost no guaranteed rate, and borrow from the
link in order of priority, which makes a strict priority out of `htb`.

| Bulk | congestion control | carried, Gb/s | bulk's round trip | a tenant's, p50 / p99 |
| --- | --- | --- | --- | --- |
| 1 stream, 10 Gb/s link | BBR | 9.72 | 0.3 ms | 0.18 / 0.67 ms |
| | CUBIC | 10.00 | 0.7 ms | 0.19 / 0.39 ms |
| 2 streams, 13 Gb/s uplink | BBR | 12.78 | 0.4 ms | 0.29 / 1.5 ms |
| | CUBIC | 12.97 | 3.7 ms | 0.34 / 1.6 ms |
| 8 streams, 13 Gb/s uplink | BBR | 12.99 | 1.7 ms | 0.34 / 1.1 ms |
| | CUBIC | 13.00 | 14 ms | 0.32 / 1.0 ms |
| The same, bulk unmarked | CUBIC | 13.00 | 15 ms | **14 / 15 ms** |

CUBIC fills a link that BBR leaves 2 to 3% short of, at the price of a queue in which only bulk traffic waits. The last row is
why bulk is marked, and why a move empties its channels and raises their priority before it sends hot pages.

Without receive packet steering the rates were the same and a tenant's round trip was shorter (0.14 / 0.33 ms on the
first path), but TCP sent 785 segments again on a link that had dropped none, against 0 with it. The link was
reordering. A lab that counts reordered packets must not reorder packets itself, so steering stays, on every
cable that has a rate.

## What is unlike real hardware

- Queues hold 30,000 packets, so TCP's window bounds them and congestion delays but does not drop.
- A frame is counted with its Ethernet header, without preamble, checksum and gap: 0.3% at an MTU of 9,000.
- An idle link passes a millisecond's worth at once. The judge allows for that (`topology.Burst`).
- Bytes are counted by the shaper. The interface's own counter counts the headers of a 64 KiB piece once, not for each frame.
