# A store whose members may come back with old disks

**Decision.** A store member that restarts never votes with the disk that it finds: it rejoins as a new member, and catches
up from the others. If a majority restarts, the best disk founds a new *incarnation* of the store, and the hosts report their
VMs again.

Since [bug 1](bugs/bug-01-one-lost-disk.md), that takes every member, and not only a majority. [Bug 55](bugs/bug-55-one-bad-disk.md) changed what
a damaged disk does. The rest of this entry is the first design.

## What a restore must forget

The guides warn that cordons and deletions from after the backup may be forgotten. No fix can remove that warning.

- A backup is needed when every member's disk is lost. If the controllers' machines went with them, nothing is left that has heard of a later cordon, or of the deletion of a VM that was not running.
- A backup is also restored when the records are wrong, as after an intruder or a mistaken command has deleted VMs. That restore is an order to undo those deletions, and looks just like the first kind.

What has a witness and cannot be wrong is kept: where each VM runs, its settings, the list of hosts, and the revocations. A controller that has kept running also puts the cordons back. One that has
restarted does not. It could keep them on its disk, which was only considered: an old disk would then close hosts for no reason, and the warning would stay.

## The problem

Raft assumes that a voter remembers. A member that returns with an empty or rewound disk breaks that: it can vote twice in a
term, or help elect a leader that lacks a confirmed write. For Ferry a lost write can be a settled move, and then a sequence
is used twice and a drain believes in a VM that has left. etcd does not guard against this, and a member cannot detect it: a
disk from an hour ago is just as well formed as the one it left. The lab restarts every member with the same command line, so
nobody tells it either.

## Options

| option | why not, or why |
| --- | --- |
| Restart from the disk, and ask the others whether it is current | They know what the member acknowledged only while one leader lasts, and nothing of its votes. |
| A counter outside the disk, raised at each start | It has to live in the store. It also misses a rewind to a moment after the last start. |
| **Never vote with a disk that was found** | Needs no evidence. Costs a copy of the ledger at every restart, and a new incarnation whenever a majority restarts. |

The first two were rejected on paper; only the third was built. Whenever a member starts, it draws a fresh random identity,
its *ticket*. If the others have a leader, the leader removes the member's old Raft membership (its *seat*), adds the ticket
as a learner, and promotes it. If a majority are waiting, the best disk among them founds a new cluster under a new
incarnation.

We began to design pledges, by which a majority promises one founder its support. None are needed. A cluster serves only
while its quorum is a majority of all the members, and a member never returns to a seat; so two clusters cannot both
have a majority, and one that has lost it can never commit the change that would restore it. Reports between members
only choose the disk and the moment. `internal/store/roster` has the argument, and all the deciding.

Three details carry weight:

- **Five members.** Three voters have a quorum of two, which is no majority of five. So a vacant seat is added first.
- **The ticket is in the peer URL.** A joining etcd learns its id by matching its URL in a list from any peer. A lagging
  peer would hand it the id of its own earlier seat, with that seat's votes.
- **The whole log is applied**, not only what is marked committed. A leader confirms a write before the mark reaches
  any disk. The best log of a majority holds every confirmed write, so a power failure of all members loses none.

## What went wrong

| found by | fault | cure |
| --- | --- | --- |
| the first test cases (*stories*) on real processes | Stories of 1 s took 7 to 45 s. Two members that join at once each wait 5 s for the other's version, and a newcomer's first proposal is sometimes lost, for another 5 s. | Add one member at a time. Judge "caught up" by the log. |
| "the leader dies while a member rejoins" | It hung for good. A learner never stands for election, so it believes in a dead leader for ever. | A learner goes by the others' reports. |
| the model, seed 27 | With five members, a founder that left early stranded voters that had a leader, no majority, and nobody willing to join them. | They count as founders until there is a majority. |
| random faults on real processes, 2 of 120 stories | `panic: removed all voters`. We read a stopped replica by starting it with etcd's `ForceNewCluster` (da4404b), which a learner's disk cannot survive. It also appended to the log, so a disk ranked higher for having been read. | Apply the log to a copy of the database, with no Raft (c57f025). |
| the snapshot story on two cores, 6 of 7 runs | A member that got everything in one snapshot never caught up in an idle store: etcd leaves its applied index at zero until the next entry. | Wait on what a snapshot does advance. |
| the full-disk test, 4 of 30 runs | The disk filled between two looks at it, and etcd died on a write to its database, which is a sparse file. | Allocate 32 MiB ahead of the database in every round. Then 90 of 90 runs passed. |

## Evidence

- 19 stories on real processes (kill, wipe, rewind and freeze, of one, two and all), under a writer that checks that no
  incarnation answers after its successor, and that confirmed writes survive wherever a disk that held them does. Also
  a full disk, damaged disks, a restore, and a rejoin by snapshot.
- Random kills and freezes of three and five members, 25 events a story: 430 stories since the panic was cured, on a
  loaded machine, with no confirmed write lost and no member stuck.
  `go test ./internal/store -run RandomFaults -seed 0 -seeds 200`.
- The roster against a model of Raft, with cuts, wipes and stale reports: 50,000 random histories once, 400 in each
  test run. It is a sample, not an exhaustive check.
- Cuts between real members are exercised only through the lab.

With 120,000 VMs, on a busy machine, the store served again 2.3 to 3.3 s after all three members were killed (6 runs).
While one rejoined, swaps took 1.6 ms at the median and 21 ms at worst (1 run).

## What it costs, and what is left

- One member restarting while another is out of reach ends the incarnation, where plain etcd would have carried on.
  That takes about 8 s, most of it spent waiting for the missing member to return. Hosts then claim their VMs again.
- For a moment a rejoin leaves two voters of three, and both are needed. They were both needed anyway.
- If every disk in reach is empty, the store waits for all its members. The missing one may have the only copy.
- With five members, a rejoin while another is frozen waits for etcd's own timeouts, of 5 and 10 s.
- The choice between disks of different incarnations goes by the founders' clocks. A wrong clock can lose writes, under
  a new incarnation; it cannot let two incarnations serve at once.
- A database that is damaged behind a sound log stops its member with an error, until an operator empties it.
