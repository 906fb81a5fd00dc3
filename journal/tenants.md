# Holds, notices and the history of moves

A hold is an entry in one list, which every move and restart passes. The history is a reader of the event log that writes one compressed document for each 2,500 moves.

## The problem

An independent review played a month of an operator's chores. The only way to spare a customer was a label that no host had. A drain that was ordered a week ahead told no tenant.
The ledger kept 12,000 moves and 50,000 events, a tenth and a fifth of one rollout, and no event had a VM's slowdown.

## Where a hold is kept

All but the chosen option were only considered.

| Option | Verdict |
| --- | --- |
| In each VM's policy | Its host could enforce it. But a tenant's hold would take thousands of signed writes, miss later VMs, and be refused for a VM that is moving, which is when it matters. Agents of 0.2.0 could not move such a VM afterwards. |
| **One list, beside the hosts' labels** | Chosen. It is one write, and the controllers' disks put it back after a restore. No host needs it, since a VM is paused only on the leader's grant. |

The hold is checked where a task may start, in `Task.Grant`, and just before a restart presses the power button. The command writes the list, has the jobs take a turn, and waits for the cancelled moves to end.
So exit code 0 is a promise, and a move that was past its pause gives 1.

A rollout first treated a hold as any refusal: three tries, five seconds apart, and the rack was left out, although the next night would have done. A hold that ended in time was worse, since the drain waited with the rack closed.
The hold is now an obstacle of the waiting rack.

A prepared copy whose drain opens during a hold is given up, and kept only as a spare. Keeping it fresh would need the planner to know of a move that is taken over and must not go on.

## Notices

The leader compares each schedule's VMs with those that it has told, whose list is a draft in the event log. So VMs that come later are told, and a new leader tells nobody twice.
At first a schedule fell silent once it had begun. An independent review showed that VMs could then be paused hours after the end of which they had been told, since a deadline can be extended. Those that are left now hear of that, and of a cancellation.
One event for each of a rollout's 120,000 VMs would replace the whole log, and their list would not fit a document. Beyond 5,000 VMs an event therefore names up to 100, and a new leader takes them all to have been told.

## Where the history is kept

| Option | Verdict |
| --- | --- |
| A larger event log | Considered. A move's two events take 400 bytes and two keys: 56 MB for one rollout, and 730 MB for thirteen. |
| Files on each controller's disk | Considered. It costs the store nothing, but a new or absent controller would have to catch up from the other, and no call leads from a leader to a standby. |
| **Compressed volumes in the ledger** | Chosen. A rollout adds 56 writes, and the backups have them. The newest moves are read from the event log, so no move waits, and no leader's death loses one. |

A volume is lines of text that begin with the tenant, under zstd. One search finds a tenant's lines, and nothing else is decoded.

`go test ./internal/controller/history -run XXX -bench . -benchtime 3x` gave these times, on three shared cores of an EPYC, against a real store of one process. Half of the made-up moves are one tenant's, and the others belong to 2,000.
They leave out the API and the command.

| Moves kept | Stored | A small tenant | The same, from a new leader | The large tenant's first page and totals | All its pages |
| --- | --- | --- | --- | --- | --- |
| 1,200 | nothing yet | 3 ms | 4 ms | 0.2 ms | 0.5 ms |
| 140,000, one rollout | 2.4 MB | 10 ms | 24 ms | 27 ms | 105 ms |
| 1,820,000, a rollout each week for 90 days | 31 MB | 134 ms | 299 ms | 270 ms | 1.6 s |

The whole command, through the API, was timed three times on 140,000 moves. A tenant with 280 of them took 18 to 50 ms. One with all the others took 0.9 to 1.2 s for its table, and 2.7 s for 37 MB of JSON.

That is 17 bytes a move. A small tenant's time is that of unpacking every volume of the period, at about 1 GB/s. An index of tenants would avoid some of it, but in a rollout nearly every volume has nearly every tenant.
