# The control plane's delay

**Decision.** The controller measures how long a grant takes to be answered, and gives out that much more of each wide link. The lab keeps its modelled hosts off a quarter of the cores.

**The problem.** [Ten racks](work-follows-changes.md) drained at 90 to 100 moves a second, where their uplinks allow 141. A fifth of the machine was idle.

## What held the rate

The agents' logs of each phase showed that a move copied at nearly its full rate, but that only 3.4 moves were copying on an uplink that carries four.
A small VM waited about 130 ms between its first pass and its pause, with almost nothing to send. A move holds its share through such waits.

The waits were the controller's. Its turns took 0.2 cores, and yet held their lock for 16 s of 20. A profile of blocking showed them waiting for the inventory's lock, for the lock of the
plans that are written ahead, and for a core. A hundred processes of modelled hosts wake together at each sweep of the reflectors, and each had the controller's weight.

## Each change's gain

Each figure is one run of `ten-racks.yaml` on 32 quiet cores, stopped about 30 s into the drain. The hosts are modelled.

| Change | Moves a second | A small VM's wait for its pause, median |
| --- | --- | --- |
| None | 92 | 80 ms |
| A: turns take fewer locks, the book is made a quarter as often, and a slow store is not asked three times | 89 | 126 ms |
| A, and wide links allow for the delay | 125 to 131 | 183 ms |
| A, and modelled hosts' timers may be 1 ms late | 115 to 117 | 52 ms |
| A, and modelled hosts leave a quarter of the cores | 106 to 109 | 75 ms |
| **All four** | 123 to 141 | 62 ms |
| All four, and one thread for each modelled rack | 130 | 39 ms |

A gained nothing that one run could show. It stays because it removes work that grows with overload. The last row was left out, because forty agents that boot together
would share one thread. The fourth and fifth rows change the lab and not the product: real hosts do not compete with the controller for cores.

## The survey

The first whole run broke the promise on routes: the worst took 1,728 ms, and the late hosts that were listed were all in the drained racks. Near a drain's end, each of those reads its whole table.
That allocated memory for every route, and forty modelled hosts did it at once on two threads. We removed the allocation, and let a modelled rack read one table at a time. The two were not timed apart.

## Whole runs

Each is one run on 32 quiet cores, with modelled hosts. No move was aborted.

| Scenario | Times the wire bound | Handovers a second | Routes: median, worst |
| --- | --- | --- | --- |
| `ten-racks` | 1.13 | 128 | 146, 288 ms |
| `ten-jobs` | 1.07 to 1.16 | about 130 | 114, 235 ms |
| `ten-racks-prepared` | 1.39 to copy ahead, then 0.70 | 207 | 126, 323 ms |

The prepared drain took 58 s, against an estimate of 30. Before these changes, in a run of `ten-racks-failover` that was stopped early, no move began for 2.1 s, and 15 orders died with the leader.
Eight minutes of `patch-night` finished 15 racks, in waves of about 145 s. It has not been played to its end.

## The pace

An idle link seems slow, because a probe of two routes takes as many packets as one of fifty. The reflectors used to send larger probes whenever they were idle, for 300 ms.
That was wrong both ways. Ten racks were planned at 45 moves a second, or refused after a preparation, although the link carried 500. A drain of 120 VMs got probes that it did not need.

Now the controller says what pace a new job could use, and the probes grow only that far.

## Wrong guesses

- **That `overbooking = 2.0` would do.** It changed nothing. A link that carries a heavy writer is not overbooked, and one nearly always did.
- **That the machine was out of CPU.** The work that grows with the moves was about a fifth of the hosts' time. Most of the rest is the waking of 4,000 agents for routes, pings and pulses.
- **That those probes made rack-slice's routes late.** Without them, its routes still took up to 137 ms.
