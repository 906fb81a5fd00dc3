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
at 20 moves a second, 721 ms for a burst of 1,200, 487 MiB a reflector. The latest figures are [below](#measured).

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

## Measured

`ferry bench fabric` runs the real store and reflectors. Its endpoints run the agent's own code, each with its own
certificate, TLS sessions and full table; only the kernel's map is left out. Each time is measured from the order to
advertise a route until the last endpoint has it.

The table gives three runs of each case. Everything ran on one quiet 32-vCPU AMD EPYC VM. Unless stated, there were 4,000
endpoints, 120,000 routes, 20 moves a second, and one pair of reflectors on 10 Gb/s links. *Unshaped* means that the links
had no rate limit.

| `ferry bench fabric …` | Target | Measured | Result |
| --- | --- | --- | --- |
| `pair`: steady, p99 † | 50 ms | 26, 26, 27 ms | met |
| `pair`: 1,200 moves at once, unshaped, until the last route | 400 ms | 513, 352, 396 ms | **missed in one run** |
| `pair`: 1,200 moves at once, until the last route | | 644, 514, 488 ms | |
| `pairs`: the same with two pairs | 400 ms | 455, 539, 474 ms | **missed** |
| `frr`: 1,200 moves at once, unshaped, through FRR 8.4.4 † | 8 times Ferry's | 4,744, 5,015, 5,159 ms, beside Ferry's 503, 438, 406: 9.4, 11.4, 12.7 times | met |
| `faults`: a reflector is killed and returns empty, worst | 500 ms | 132, 96, 89 ms | met |
| a reflector is frozen | 500 ms | 33, 87, 80 ms | met |
| 400 endpoints reconnect | 500 ms | 351, 187, 197 ms | met |
| 400 endpoints reboot, and download whole tables (the others are timed) | 500 ms | 115, 85, 105 ms | met |
| 40 endpoints stop reading (the others are timed) | 500 ms | 40, 36, 30 ms | met |
| both reflectors are down; timed from starting one | converges | 3.6, 3.5, 3.3 s | met |
| cold sync: every endpoint downloads the whole table | 60 s | 23, 20, 12 s (FRR †: 98, 60, 68 s) | met |
| a reflector's peak memory | 500 MiB | 414, 402, 404 MiB (FRR †: 7.7, 6.5, 16 GiB) | met |
| an endpoint's table | 5 MiB | 3.0 MiB; 3.3 MiB with its sessions | met |
| `scale`: 16,000 endpoints, four pairs, 80 moves a second, worst | 500 ms | 408, 346, 426 ms | met |

† Measured at commit 70c8a4b. The other rows are from e6d5125, in which a reflector waits 2 ms before each *sweep* (one round
of sending to all its endpoints). Knocks were added later. FRR used plain TCP, and Ferry used TLS.

The runs were repeated at 202095b, on a quiet Xeon machine of the same size. The steady p99 was 25, 22 and 17 ms. The burst
of 1,200 moves took **430**, **428** and 357 ms unshaped, and 389, 379 and **452** ms with two pairs. In one run of `faults`
the worst time was 78 ms, and the fabric converged 2.9 s after an outage.

Three things limit what these figures show.

- The burst is 9.6 million deliveries, and costs 11 to 17 core-seconds. Three quarters of that is in the endpoints, which share 32
  cores here but would have 4,000 machines in a fleet. That is why a second pair of reflectors gains little here.
- The routes pack well, ten to an update. If no two VMs of a host shared a tenant and a sequence, a cold sync would carry 2.7
  times as many bytes.
- Twelve seconds of moves do not fill the buffers of an endpoint that has stopped reading.
  `TestAStuckPeerDelaysNobodyAndThenGetsOnlyTheLatest` covers that case.

The reflectors' CPU cost grows in proportion to the number of endpoints. The chart shows one run for each size, on four cores
of a busy machine, with 12,000 routes (`ferry bench fabric pair --trials steady --rate 5 --routes 12000 --endpoints N`):

```mermaid
xychart-beta
    title "CPU time of a pair of reflectors for one move"
    x-axis "endpoints" [250, 500, 1000, 2000]
    y-axis "ms" 0 --> 100
    bar [19.5, 31.5, 48.7, 97.5]
```

On the quiet machine a move cost the pair 222 to 237 ms at 4,000 endpoints. At 16,000 and 80 moves a second it cost four
pairs 164 ms, because several moves then share each sweep.

## Beyond that size

**On paper, 100,000 hosts** with 3 million VMs and 500 moves a second would need 50 pairs in a full mesh. Each reflector
would send 1 Gb/s and hold about 4 GiB. A table would be about 80 MiB, and a cold sync would take two minutes. Before that
size, the ledger would have to be split, and it would pay to send each host only its own tenants' routes (RFC 4684), which
Ferry does not do.

A reflector keeps a 3 MiB table for each third-party speaker, so that it never sends one an older route, and about 300 kB for an endpoint that has stopped reading.
FRR took about 50 ms to install its routes, and "safe to power off" allows it a second.
