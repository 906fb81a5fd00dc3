# Booking the shared storage

A move may read its VM's cached blocks only with what pages leave of its destination's links, and within one budget for the fleet.
The operator can state that budget; otherwise it starts at 200 Mb/s and follows the reads' latency, and no estimate counts on it.

## The problem

A rack of 32 GB VMs needs 20.7 minutes behind 100 Gb/s, and about half of a real guest's memory is blocks of its own disks. A byte that is read spares the source's
uplink about 0.37 bytes, but arrives uncompressed. So a read is a gain only where the source's side is the limit, and it takes capacity from a storage that tenants are using.

## The lab's storage

`storage_link` is a node on the spine. Shared disks are a FUSE view with no cache, and each read crosses the lab's network by TCP, from that node to the host that opened the file.
A read waits 1 ms at the server, which is a guess at Ceph on SSDs. Four readers got 248 MB/s through a link of 2 Gb/s.

| Option | Verdict |
| --- | --- |
| A token bucket in the file server | Only considered. Reads would cross no destination's link, which is the cost that the planner has to weigh. |
| The storage on every rack's switch | Only considered. `cached-rack` would be easier, but the uplinks into a rollout's racks would carry no reads. |
| **On the spine** | Built. |

Writes cross no link, and reads during the lab's boot do not either. The storage has no limit but its link, so its latency is flat until that is full. A real one slows gradually.

## The planner

The figures are the planner's own estimates: seconds for the VMs of `cached-rack`, and minutes for a rack of 32 GB VMs with 60% on disk and 400 Gb/s of storage. Each row adds to the last.

| Change | `cached-rack` | With 7 racks | The rack |
| --- | --- | --- | --- |
| No reads | 18.1 | | 20.7 |
| Reads get what pages leave; a waiting move may begin by reading, with a sixteenth of its path | 13.5 | 13.2 | |
| Pages are kept in step with reads, if the storage is ample | 11.5 | 9.4 | 11.2 |
| Reads count towards the rate that a move needs | 11.6 | 9.4 | 10.4 |
| No move begins by reading while a begun one lacks its rate | 11.6 | 9.4 | 9.7 |
| (No move ever begins by reading) | 11.6 | 10.6 | 9.8 |

The wrong guess was that leftovers would do. The schedule gives a link to as few moves as can use it. Such a move fills the way into its destination's rack with pages, so it can read nothing, and it sends
the very pages that could have been read. More racks did not help (13.2 against 13.5), which showed that. The second surprise was that 80 of 120 begun moves had no rate at all: they had begun by reading, and only grew dirty.

Where the destinations' links are as busy as the sources', keeping in step cost 1.2% and gained nothing, so it is off there. Such a drain, as in a rollout, takes the same time with and without the storage.
Copies that are made ahead read nothing, since nobody waits for them. Their catch-up may.

**What stands in the way.** In `cached-rack`, pages and reads share three uplinks of 2 Gb/s. With 12.1 GiB that shrinks 2.87 times, they need 11.0 s even if all four uplinks are always full. That is 0.213 of the wire bound,
and the limit is 0.22. The file's 10 Gb/s of storage cannot reach the hosts. In the large rack, hot passes take about a fifth of the uplink, and no read helps with those.

Nothing tells the planner where the storage stands, so it assumes that reads cross the destination's main link and both uplinks. A fleet whose storage has a network of its own loses by that:
one move between two equal links reads nothing, unless the hosts have a link for moves.

## A storage that nobody has described

| Option | Verdict |
| --- | --- |
| No reads until a rate is stated | Safe, and gains nothing. |
| A fixed small budget | 200 Mb/s is 0.07% of a real rack's drain. |
| Grow by 30% a round, cut by 30% when the reads are 15% slower than their quickest, and grow again | On a model of a link, the moves met its limit every 23 s, so 2.6% of a tenant's reads were slow, and its p99 was 20 times the usual. |
| **The same, but stay below the last good rate for two minutes** | On models of a link and of a queue, a tenant's p99 over ten minutes is within 1.2 times, and the moves get at least 65% of the link. |

## Measured

### On a quiet machine

[The results](results-before-0.3.md#drains-that-read-the-storage) have the main figures, from 32 vCPUs of AMD EPYC that ran nothing else. They are of 66e58567, and the last two columns of `busy-storage` are of 1f54ce04. **Both targets are missed.** These are the other runs:

| `cached-rack`, real hosts | Wire ratio | Wire, GiB | Read, GiB |
| --- | --- | --- | --- |
| a9edb638, which read in the agent | **0.38**, 0.28, 0.28 | 4.0, 2.9, 2.9 | 2.0, 5.1, 5.2 |
| 66e58567, waiting 3 s before the drain | **0.35**, 0.27, 0.28 | 3.5, 2.9, 2.9 | 4.0, 5.2, 5.2 |
| 66e58567, with `text` in place of `disk` | 0.35, 0.35, 0.34 | 3.5 | 0 |
| a5fe861a, likewise, in turn with the first row | 0.35, 0.36, 0.36 | 3.6, 3.5, 3.5 | 0 |

We first compared the first row with the last, and suspected the codec. But a stand-in without a disk has other text, which shrinks 3.4 times and not 2.7. So the fair baseline is the same file with a storage too thin to matter, and against that the reads save 35% of the time.

The two bold runs were the first with disks on a fresh machine. Their estimates were longer too, 16.3 and 13.4 s against 12.0 to 12.7, so the planner probably saw fewer notes. We did not find out why. The second machine also lost CPU time to its host.

`ferry lab time` gave nearly the same account of all three main runs:

| | |
| --- | --- |
| The drain | 13.9 to 14.1 s |
| What the drained rack's uplink needed for its bytes | 12.1 to 12.2 s; it was 86 to 88% full |
| What all the cores needed | 7.5 to 7.8 s |
| Hosts' time in first passes | 94 to 96% |

So the source's uplink is still the limit. With 2.8 GiB on it, even a link that never idled would give 0.235. The target needs more reads, and those share the three uplinks by which the pages arrive.

| `busy-storage` | Seconds | Read, GiB | A tenant's p99 before, ms | During the drain |
| --- | --- | --- | --- | --- |
| Unstated | 27.1, 27.0, 27.7 | 0.8, 0.9, 0.8 | 1.9, 2.1, 2.1 | 6.6, 7.2, 6.1 |
| Four fifths of the link stated | 21.9, 22.2, 22.8 | 1.6, 1.6, 1.5 | 1.9, 1.8, 2.1 | 12.2, 12.6, 9.4 |
| Nothing on disk, and so the other text | 25.7, 25.8, 25.8 | 0 | 2.0, 2.0, 1.8 | 2.8, 2.8, 2.5 |

We had blamed the crowded cores for the tenant's figure. They had in fact hidden part of the harm, by doubling the figure from before the drain. Unstated, the reads use only a quarter of the storage's link, so a smaller budget is unlikely to help.
The likely cause is that the tenant waits behind single reads: one of 256 KiB holds a link of 400 Mb/s for 5 ms. Smaller or paced reads are the next thing to try. Pages alone already miss the target in this lab.

### Shorter reads, and links that stay part empty

Two changes were kept. A read of shared storage has at most 2 ms of its fill's rate, or 32 KiB. And unless a rate is stated, reads fill a link only to 60%.
Each figure is a tenant's p99 in `busy-storage`, over that before the drain. In the trials, two labs shared the machine, with 16 vCPUs each.

| Change | By default | Stated | `cached-rack` |
| --- | --- | --- | --- |
| Neither | 3.0 to 3.4, as above | 4.5 to 6.8, as above | 0.268, 0.273; disturbed, 0.48 |
| Reads of 1 ms alone | 1.95; disturbed, 2.35 | disturbed, 3.2 | 0.277, 0.274; disturbed, 0.30 and 0.86 |
| Reads of 2 ms alone | 1.89 | | 0.272 |
| Reads of 0.5 ms, and links to 60% | 1.66 | | |
| **Reads of 2 ms, and links to 60%,** alone on the machine | 1.87, 1.64, 1.60 | 3.2, 3.4, 2.4 | 0.269, 0.268, 0.269 |
| No reads, with the same VMs | 1.47 | | |
| Reads of 1 ms, and a depth that halves at 1.2 times the usual latency | | 2.1, among four labs | **0.38**, twice |

So the shorter reads are most of the gain. That of the 60% is about 0.2, which is within the spread of these runs. Among four labs on eight vCPUs each, even no reads gave 2.2, so reads of 16 KiB and a budget of 100 Mb/s could not be told from that.
The wary depth reads only a sixth as much in `cached-rack`, so it was dropped.

**What stands in the way of 1.2.** Pages alone give 1.47, so no rule for reads can reach it. They may fill the link into the tenant's host, whose queue in the lab is deep. A default of no reads would give that 1.47, for a drain of 32.5 s in place of 27.
A running job's forecast does not know of the 60%, and so may count on slightly more reads than it gets.

### On crowded cores

Each figure is of one run, on four cores of a machine whose load average was 50 to 160, so **none of the times on real hosts can be trusted.**

| `cached-rack`, modelled | Seconds | Estimate | Wire ratio | Wire, GiB | Read, GiB |
| --- | --- | --- | --- | --- | --- |
| Nothing on disk | 19.7 | 18.1 | 0.38 | 4.2 | 0 |
| Reads get what pages leave | 15.5 | 14.3 | 0.30 | 3.2 | 4.0 |
| Pages in step with reads (7c7a6baa) | 13.1 | 12.3 | 0.25 | 2.7 | 5.2 |

On real hosts, those cores moved 4 of its 15 VMs by the deadline, with 1.5 GiB on the wire and 0.1 read. With `--scale 0.25` the drain was refused: a stand-in's first filling of its cache counted as a burst that would
come again. It now counts as a boot, as a real guest's does, but that run was not repeated.

| `busy-storage` | Seconds | Read, GiB | A tenant's p99 before, ms | During the drain | Ratio |
| --- | --- | --- | --- | --- | --- |
| Unstated | 48.6 | 0.3 | 4.4 | 7.0 | 1.6 |
| Four fifths of the link stated | 25.9 | 1.4 | 3.4 | 14.0 | 4.1 |
| Unstated, modelled, with twice the memory | 39.2, against an estimate of 65.7 without reads | 3.5 | | | |

Unstated, the budget stayed near its floor: the drain's own use of the cores slows every read, and the budget cannot tell that from a busy storage. The same noise is in the tenant's figure.

`ferry bench bytes --age 5m --link 200Mbit` ran at a2920d75, before pages were sent while the notes are found. Its guests are older than the fill, and nothing was tuned to them. Much of each one's cache is its own copy of the same libraries.

| Ferry / without reads / virsh | PostgreSQL | JVM | Quiet | Redis |
| --- | --- | --- | --- | --- |
| MiB on the wire | 178 / 362 / 356 | 235 / 353 / 292 | 169 / 448 / 377 | 117 / 238 / 215 |
| MiB read | 554 | 196 | 551 | 205 |
| Seconds | 12.5 / 23.0 / 16.8 | 14.6 / 20.8 / 14.4 | 12.8 / 22.3 / 18.4 | 9.0 / 18.0 / 10.9 |
| CPU seconds | 17.4 / 26.6 / 12.4 | 17.1 / 22.2 / 9.9 | 14.8 / 18.4 / 12.1 | 10.4 / 20.7 / 7.6 |

The prototype's guests were stopped; these kept writing. Ferry spent 4 to 6 s off the wire, and virsh about 2. [That time](filling-from-disks.md#where-a-domains-time-goes) is fixed, so it should matter less for a large guest.
