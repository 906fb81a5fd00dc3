# What a swap in the ledger costs

**Decision.** Each store member serves Ferry's own small protocol in front of an embedded etcd, and keeps etcd's own flush
interval. A *swap* (a compare-and-swap of one record) then takes about 1.5 ms.

At first each move committed with one compare-and-swap while its VM was paused, so the store's tail latency was part of the
tenant's downtime. The handover has since become direct ([handover.md](handover.md)): a move makes one swap before its copy
and one after its resume, and a paused VM waits on the store only when its two hosts cannot talk.

`go test ./internal/store -run '^$' -bench Swap -benchtime 1500x` times a swap on three real members that hold 120,000 VMs,
through the client, TLS and the disk, at about 150 swaps a second. The machine was shared throughout; the figures are
from its quieter moments (load 3 to 8 on 32 cores), one run each unless two are given.

| ms | p50 | p99 | worst |
| --- | --- | --- | --- |
| healthy | 1.5 | 2.4 | 13 |
| a follower frozen | 1.4 | 1.8 | 5.8 |
| a follower rejoining, with all 120,000 records | 1.6 | 2.2 | 21 |
| the leader killed | 1.4 | 2.0 | 441 |

Creating the 120,000 records took 1.3 s.

## Ferry's own protocol, not etcd's client

Each member serves five calls in front of the etcd in its process, and etcd's client port is never opened. That lets a member
restrict a host to its own VMs, refuse to answer without a majority, and return the current record with a failed swap. The
client asks the leader, and one more member every 4 ms until one answers. A duplicate is harmless, since the second request
finds its own value already there. It could be harmful later, if a record came back to its old value: so hosts and documents
compare revisions too, and a VM cannot be created at or below its tombstone. [Bug 13](bugs/bug-13-late-duplicate.md) found two gaps in that.

## What was tried

| | p50 | p99 | worst | |
| --- | --- | --- | --- | --- |
| flush the database every 5 s | 1.4, 2.0 | 2.3, 4.2 | 8.1, 11.8 | our guess, since a flush blocks writes |
| **every 100 ms, as etcd does** | 1.5, 1.7 | 2.4, 2.4 | 6.9, 4.8 | many small stalls beat a few large ones |
| on tmpfs | 1.2 | 1.6 | 6.6 | not durable; only to size the disk's share |
| `GOMAXPROCS=2` | 1.7 | 2.7 | 9.4 | |
| compacting every 3 s | 1.7, 1.8 | 3.5, 13 | 8.7, 61 | so it is done hourly |

Three more pairs of the first two, at a load near 35, showed only the machine (worst 7 to 531 ms, in no order). The
setting went back to etcd's own. The disk is about 0.2 ms of the 1.4. We did not split the rest, which is two network
round trips and the hand-offs between goroutines in three processes.

## A slow disk on the leader

On separate machines, a member held to 50 IOPS cost nothing as a follower. As the leader it made every commit take over
30 ms, and every move was paused and taken back until the lead happened to change. The leader syncs its log on the
goroutine that also reads its followers' answers, so a quorum without it does not help.

We made members report how long their log takes to sync. A leader that took over 10 ms, and was four times slower than a
follower, gave up the lead (6043c53). With 40 ms injected into the leader's `fdatasync`, swaps took 45 to 64 ms for 8 swaps,
about 0.6 s, and then what they had before (3 runs, busy machine). We removed that mechanism when the commit left the pause:
a slow leader now makes each move two syncs longer, and aborts none. Past about 300 ms a sync on a majority, elections would
begin to fail. That was not tried.

## Mirrors

Reflectors, controllers and agents each keep a *mirror*, a local copy that follows the ledger. At first a mirror followed one
member, and moved on after 500 ms without a heartbeat. Now it follows them all, and takes each change from whichever is first
(072750e). We expected the old way to show in convergence when members freeze. It did not, in two runs of 100 moves (worst
4.6 and 2.5 ms, against 2.1 and 2.1). The new way stays because it needs no heartbeat and no timeout.
