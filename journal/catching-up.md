# Tables, and how they catch up

**Problem.** Every endpoint has all 120,000 routes. The lab holds 4,000 such tables beside its VMs, and a reflector that
restarts would owe them 23 GB: 18 s at 10 Gb/s, during which a route that was missed stays missed.

## The table

Entries of 21 bytes lie packed in arrays, found through an index of 4-byte slots: 3.0 MiB for 120,000, with almost no
pointers. We meant to map it outside Go's heap. That was not needed: the collector does not read it, and the crowd's
processes only have to be told not to let the heap double.

A table is cold when a move arrives. Finding the entry was 20% of all CPU time in a burst, so `ApplyAll` first touches the
slots and entries of 32 routes, and lets the misses overlap. Updates are decoded by hand, in 47 ns and no allocation against
GoBGP's 3,207 ns and 38 (busy machine), and fuzzed against it.

## Catching up

| Option | |
| --- | --- |
| Send the whole table, as BGP does | 5.8 MB to each endpoint, from each reflector, at every new session. |
| Resume from a place in the log | Places mean nothing to the other reflector, or to one that has restarted. |
| **Compare checksums** | The endpoint sends 1,000, and gets the buckets that differ. |

Buckets go by host and not by VM, because only routes to one host can share an update: 48 bytes a route against 130. The
one mechanism then serves five ends. A returning endpoint gets only what it missed. So does one that has fallen off the log,
which is simply disconnected. A returning reflector sends next to nothing. In a cold start an endpoint asks its second
reflector only when the first has finished, which halves the bytes. And an audit is the same comparison, with the ledger.

Twelve downloads run at a time, with the log sent between their pieces. While 400 endpoints downloaded whole tables, the worst
move took 85 to 115 ms to reach the rest (three runs, quiet machine).

## What is still slow

With both reflectors down, the fabric converges 3.3 to 3.6 s after one is started. It must first read 120,000 records and
shake 4,000 hands, which it now does at the same time. Keeping the table on disk would be quicker, and would add a way to be
wrong. Old hosts redirect meanwhile.

## After a cut

Routes must arrive within 500 ms of a cut's end, but TCP may by then wait a second between tries; Linux allows no lower cap.
At first the judge was made to allow for that. An independent audit objected, rightly, and the allowance is gone.

Noticing a cut at the endpoint would take keepalives several times a second on 8,000 sessions. But the reflector knows
already, since its TCP is backing off. So it *knocks*, with a datagram every 100 ms, and the first to get through makes the
endpoint open a new session. An endpoint whose own bytes go unacknowledged for 500 ms does so by itself.

From the end of a cut to the missed routes, in ms (nine hosts on four cores, one run each):

| cut for | 1.5 s | 2.3 s | 4.2 s | 7 s | 10.5 s | 3 s, one way |
| --- | --- | --- | --- | --- | --- | --- |
| TCP alone (anything up to 1,000, by luck) | 283 | 246 | 97 | 566 | 159 | 186 |
| with knocks | 53 | 51 | 51 | 122 | 305 | 7 |

## After a power cut

The judge also gave restarted reflectors 3 s to get their sessions back. That hid a bug, and was not even enough for it. A
reflector that has lost power closes no connection, so an idle endpoint went on trusting a dead session until its next
keepalive was reset. Now a reflector that starts knocks once at every host, and the host sends that keepalive at once. It
ends no session by itself, so a forged knock costs 19 bytes. The allowance is gone.

Both reflectors fail at a move's `paused`. From its resume to the last endpoint, in ms, with the part after a reflector was
well again in brackets; one run each unless two are given:

| | before | with the knock |
| --- | --- | --- |
| 50 endpoints on two cores, killed for 1 s | 1,253 (76) | 1,268 (74) |
| without power for 300 ms | 5,633 (5,238) | 603 (49) |
| without power for 1 s | 5,711 (4,628) | 1,429 (226) |
| 4,000 endpoints and 120,000 routes on 32 cores, killed for 1 s | | 3,153 (197), 3,123 (272) |
| without power for 1 s | 3,943 (1,300) | 3,374 (346), 3,134 (319) |

At full size a reflector still takes nearly 2 s to read the ledger, and counts as down meanwhile.
