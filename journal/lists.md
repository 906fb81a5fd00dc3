# Lists, metrics and an idle leader at 16,000 hosts

Lists come in pages, and let go of the inventory's lock after every 256 VMs. Nothing that an idle leader does sorts the hosts' records or walks the VMs.

## The problem

An independent study of 16,000 hosts and 480,000 VMs found that `ferry vm list` took 23 s, that a scrape took 4.3 s, and that an idle leader used 2.8 cores. A reader held the inventory's lock for up to 4 s, which stopped every drain.

`BenchmarkLargestFleet` in `internal/cli` gave nearly the same figures. It runs a real store, a real leader and the command in one process on three cores. Its agents answer from memory, so it leaves out the cost of their connections,
and it keeps no continuous backup. Each figure is the mean of three calls in one run, on a machine that others were using.

| | Idle, cores | `vm list` | `vm list --at RACK` | Scrape |
| --- | --- | --- | --- | --- |
| Before | 2.4 | 23.5 s | 4.2 s | 4.1 s |
| With the changes below, but for the last two | 0.31 | 5.4 s | 28 ms | 62 ms |
| With all, at a load of about 50 | 0.33 | 3.4 s | 21 ms | 38 ms |
| With all, at a load of about 120 | 0.37 | 5.6 s | 26 ms | 41 ms |

The second row also has the jobs' loop that follows changes, and fewer polls of quiet hosts, which came in between. The changes were not timed one by one. The mark of 3 s for `vm list` was missed, and has not been tried on a quiet machine.

## The changes

| Cost | Now |
| --- | --- |
| About 25 times a second, some loop copied and sorted every host. | The order is kept, and a loop copies only the hosts that it wants. |
| Each checkpoint, and each second, encoded the whole list of hosts. | It is encoded and packed when it changes. A checkpoint packs only its counts, as a gzip stream of their own. |
| Each poll looked at all of its host's VMs twice. | Each host counts its stopped and external VMs. |
| A scrape worked out every VM's state. | Each host has a tally, which is dropped when its records or its report change. Lists use it too. |
| Each list copied and sorted every record. | The sorted names are kept, and new names are merged in outside the lock. |
| The table needs eight fields, and got every VM's whole spec. | It asks for `brief`. |
| `text/tabwriter` took 1.3 s. | The list of VMs is aligned in two plain passes. |
| Answers were packed at gzip's default level. | They are packed at its quickest. |

A list is no longer of one instant. A VM that exists throughout is in it once, with a record from some moment of the call. Checks that need more hold a lock of their own, as they did.

## A wrong guess

The first run after the changes still showed 1.6 cores and 13 s. The benchmark's VMs looked like those of 0.1.0, so their hosts were never migrated. That showed a real cost: while any host is away and not migrated,
the migration walked every VM every two seconds. It now waits until such a host answers.

## Bug 279

An independent test listed a large group during a drain, and 29 of 20,000 running VMs were shown as `lost`. The list read its records first and their states later, so a record from before a move was judged by the old host's later report.
The guard against two VMs with one address had the same race. A state is now always worked out from the present record, under one lock (`TestAVMThatHasMovedSinceItsRecordWasReadIsNotLost`).

## What is left

A create, a boot, and a command that names a group each still walk the VMs once, a few at a time. The check for a power-off sends the route of every VM that has ever moved.
