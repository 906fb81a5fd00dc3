# Route tables, and how endpoints catch up

**Decision.** An endpoint that reconnects sends checksums of its route table, and downloads only the parts that differ. Reflectors
prompt endpoints to reconnect with a UDP datagram, the *knock*, because TCP alone recovers too slowly.

**The problem.** Every endpoint holds all 120,000 routes, and the lab must fit 4,000 such tables beside its VMs. With plain
BGP, a reflector that restarts would have to send those endpoints 23 GB. That takes 18 s at 10 Gb/s, and an endpoint that
missed a route would lack it for all that time.

## The table

Entries of 21 bytes are packed in arrays, and found through an index of 4-byte slots. A table of 120,000 routes takes
3.0 MiB, with almost no pointers. We had meant to map it outside Go's heap, but did not need to. The garbage collector does
not scan it, and the processes that simulate the lab's endpoints only have to be told not to let their heaps double.

When a move's route arrives, the table is not in the CPU's cache. Finding the entry took 20% of all CPU time in a burst, so
`ApplyAll` first touches the slots and entries of 32 routes, which lets the cache misses overlap. Ferry decodes updates with
its own code, in 47 ns and with no allocation. GoBGP takes 3,207 ns and 38 allocations (on a busy machine). We fuzz our
decoder against GoBGP's.

## Catching up

| Option | Consequence |
| --- | --- |
| Send the whole table, as BGP does | 5.8 MB to each endpoint, from each reflector, at every new session. |
| Resume from a position in the reflector's log | A position means nothing to the other reflector, or to one that has restarted. |
| **Compare checksums** | Chosen. The endpoint sends 1,000 checksums, one for each bucket of routes, and gets the buckets that differ. |

Routes are put in buckets by host, not by VM, because only routes to the same host can share an update. That costs 48 bytes a
route instead of 130. This one mechanism serves five purposes:

- An endpoint that reconnects gets only what it missed.
- So does an endpoint that has fallen too far behind the log. The reflector simply disconnects it.
- A reflector that comes back sends almost nothing.
- In a cold start, an endpoint asks its second reflector only when the first has finished, which halves the bytes.
- An audit is the same comparison, made against the ledger.

A reflector serves twelve downloads at a time, and sends new routes between their pieces. While 400 endpoints downloaded
whole tables, the worst move took 85 to 115 ms to reach the rest (three runs, quiet machine).

## What is still slow

With both reflectors down, the fabric converges 3.3 to 3.6 s after one is started. That reflector must first read 120,000
records and complete 4,000 TLS handshakes, which it now does in parallel. Keeping the table on disk would be quicker, but the
saved table could be wrong. Old hosts redirect meanwhile.

## After a cut

Routes must arrive within 500 ms after a network partition (a *cut*) ends. By then TCP may be waiting a second between
retransmissions, and Linux allows no lower cap. At first the judge was made to allow for that. An independent audit objected,
rightly, and the allowance is gone.

Noticing a cut at the endpoint would take keepalives several times a second on 8,000 sessions. But the reflector knows
already, since its TCP is backing off. So it *knocks*, with a datagram every 100 ms, and the first to get through makes the
endpoint open a new session. An endpoint whose own bytes go unacknowledged for 500 ms does so by itself.

The table gives the time from the end of a cut until the missed routes arrived, in ms (nine hosts on four cores, one run each):

| cut for | 1.5 s | 2.3 s | 4.2 s | 7 s | 10.5 s | 3 s, one way |
| --- | --- | --- | --- | --- | --- | --- |
| TCP alone (anything up to 1,000, by luck) | 283 | 246 | 97 | 566 | 159 | 186 |
| with knocks | 53 | 51 | 51 | 122 | 305 | 7 |

## A host that flaps

Bug 1252 was one modelled rollout on a noisy machine, in which routes took 0.6 to 0.9 s to reach a host that was cut off for 3 s now and then.
That run could not be repeated: with 14 of 48 modelled hosts flapping through a rollout, the 967 cuts that held a route up had it 48 ms after their end at the
median, and 335 ms at worst. Cuts of 1 to 7 s, blinks of a few milliseconds and a dead rack beside them were all within 100 ms too.
But those times are what TCP alone gives, so we looked for the states in which no knock works, and forced them:

| Eight of 120 endpoints are cut off, six times each | Before, ms | After, ms |
| --- | --- | --- |
| The reflectors believe that their link has a queue. A stall of 200 ms is enough for that, and they then sent no knock for a second. | 16, and 693 to 959 | 0 to 14 |
| The cut comes again before the new session has caught up. Such a session ignored knocks. | 437 to 748 | 0 to 65 |

The times are from the return of the command that ends the cut. The first state is the likely cause, since it needs only noise.

- A queue holds up many peers at once. So a reflector that is behind still knocks if at most an eighth of its peers seem cut off.
- An endpoint that has a table obeys knocks from the start of a session, and keeps the handshake's limit of 500 ms on its own unacknowledged bytes.
  One that is filling an empty table does neither, as before.

Left open: a cut that begins inside both sessions' handshakes, while the endpoint waits for the reflector, is still mended by TCP, within a second.

## After a power cut

The judge also gave restarted reflectors 3 s to get their sessions back. That hid a bug, and was not even enough for it. A
reflector that has lost power closes no connection, so an idle endpoint went on trusting a dead session until its next
keepalive was reset. Now a reflector that starts knocks once at every host, and the host sends that keepalive at once. That
knock ends no session by itself, so a forged one costs only a keepalive of 19 bytes. The allowance is gone.

In these runs both reflectors fail while a VM is `paused`. Each figure is the time in ms from the VM's resume until the last
endpoint had its route. The part after a reflector was healthy again is in brackets. There is one run of each, unless two are
given.

| | before | with the knock |
| --- | --- | --- |
| 50 endpoints on two cores, killed for 1 s | 1,253 (76) | 1,268 (74) |
| without power for 300 ms | 5,633 (5,238) | 603 (49) |
| without power for 1 s | 5,711 (4,628) | 1,429 (226) |
| 4,000 endpoints and 120,000 routes on 32 cores, killed for 1 s | | 3,153 (197), 3,123 (272) |
| without power for 1 s | 3,943 (1,300) | 3,374 (346), 3,134 (319) |

At full size a reflector still takes nearly 2 s to read the ledger, and counts as down meanwhile.
