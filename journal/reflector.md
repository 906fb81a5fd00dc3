# The reflector

**Decision.** Ferry has its own BGP route reflector, which keeps a copy of the ledger and accepts only the routes that the
ledger supports. It encodes each update once, into a log that all its peers share.

**Problem.** A move must reach 4,000 endpoints in tens of milliseconds, and no older sequence may ever win. In measurements
that we made before the design, FRR took 4.4 s and 9.4 GB for a burst of 1,200, GoBGP's server did not finish its first sync,
and with both the peers fell back to an older route when a session dropped. So the reflector is Ferry's own.

## How the reflector knows that a route is true

| Option | Why not, or why |
| --- | --- |
| Believe the host | One bad host can claim any VM, and a sequence of 2^32-1 pins it for ever. |
| Read the store for each route | A store election (825 ms) would stall every route. |
| A grant signed by the store | Needs a signer in the store, and a private attribute. Admission and deletions would still need the ledger. |
| **Mirror the ledger** | A move is opened in the ledger before its memory is copied, long before its route exists, so the mirror already says "this host may claim sequence + 1". |

The mirror turned out to do more than it was chosen for. A settled record *is* a route, so a reflector that returns empty
has its whole table before its first peer connects, and a host whose agent is dead is still announced.

## One log, a few writers

An update is encoded once, into a log in which every peer has a position. Eight goroutines go round the peers (a *sweep*)
with non-blocking writes. A peer that cannot take its bytes is handed to a goroutine of its own.

First figures (d01ee62, one run, busy machine; 4,000 endpoints, 120,000 routes, TLS, 10 Gb/s): cold sync 20.7 s, p99 26 ms
at 20 moves a second, 721 ms for a burst of 1,200, 487 MiB a reflector. The latest figures are in [evpn.md](../docs/evpn.md#measured).

- **TLS, not TCP-MD5, between Ferry's own nodes.** We feared that encrypting for each peer would cancel the gain from
  encoding once. In the CPU profile of a burst, the cipher takes only 4 to 5%. The catch is that a TLS write cannot stop half
  way, so records gather in memory and are then offered to the kernel.
- **Memory** fell to about 410 MiB by collecting garbage sooner.
- **Asking the store about a route that the mirror does not yet support** was removed (70c8a4b) once the mirror followed all
  members at once, and that was a mistake. After both reflectors had been cut off for 2.7 s, a route took 746 ms more. We
  took it that the mirror's own connections were waiting for TCP to try again, so the question now goes over a new one: 19,
  114 and 84 ms after cuts of 1.7, 2.7 and 4.5 s.

## The burst: a miss

The target for a burst was 400 ms. The table gives the time in ms until the last endpoint had every route, in three runs each
on a quiet machine.

| | one pair, unshaped | one pair, 10 Gb/s | two pairs, 10 Gb/s |
| --- | --- | --- | --- |
| A reflector first serves the endpoints that get their first copy from it; lookups in batches (70c8a4b) | 503, 438, 406 | 530, 573, 526 | 622, 706, 706 |
| A sweep waits for a 2 ms lull (e6d5125) | 513, 352, 396 | 644, 514, 488 | 455, 539, 474 |

The second row is not all the reflector's gain: the same commit made the benchmark start its burst at one instant, where
before its orders trickled out behind the load that they caused.

We had guessed that the link was the limit, and that a second pair would halve the time. It was slower at first, and now
gains little. The limit is the 32 cores that 4,000 endpoints share: a burst costs 11 to 20 core-seconds, and about a quarter of
them are the reflectors'. The profile is flat, with cache misses in the tables at 14% and the benchmark's own recording
at about 10%. Whether 400 ms holds when endpoints have machines of their own has not been measured.

One burst on the busy machine took 4.8 s. In that run's bursts a quarter of all CPU time sat on one store into a table
entry, with no fault that our kernel could see. We believe that the machine's own hypervisor was tracking writes, but did not prove it.
