# The reflector

**Problem.** A move must reach 4,000 endpoints in tens of milliseconds, and no older sequence may ever win. Measured
before the design, FRR took 4.4 s and 9.4 GB for a burst of 1,200, GoBGP's server did not finish its first sync, and with
both the peers fell back to an older route when a session dropped. So the reflector is Ferry's own.

## How it knows that a route is true

| Option | Why not, or why |
| --- | --- |
| Believe the host | One bad host can claim any VM, and a sequence of 2^32-1 pins it for ever. |
| Read the store for each route | A store election (825 ms) would stall every route. |
| A grant signed by the store | Needs a signer in the store, and a private attribute. Admission and deletions would still need the ledger. |
| **Mirror the ledger** | A move is opened a whole copy before its route exists, so the mirror already says "this host may claim sequence + 1". |

The mirror turned out to do more than it was chosen for. A settled record *is* a route, so a reflector that returns empty
has its whole table before its first peer connects, and a host whose agent is dead is still announced.

## One log, a few writers

An update is encoded once, into a log that every peer has a place in. Eight goroutines sweep the peers with writes that
never wait; a peer that cannot take its bytes is left to a goroutine of its own.

First figures (`ferry bench fabric pair --runs 1`, one run, busy machine; 4,000 endpoints, 120,000 routes, TLS, 10 Gb/s):
cold sync 20.7 s, p99 26 ms at 20 moves a second, 721 ms for a burst of 1,200, 487 MiB a reflector, 3.3 MiB an endpoint.
