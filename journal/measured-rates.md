# Measured rates, and jobs that will be late

**Decision.** A job that overruns its estimate by a fifth measures one link, and the ledger keeps that rate for later estimates. A running job says early that it
will be late and can be extended, but a move is given up early only on long evidence.

**The problem** (bug 1251). An independent review drained eight VMs under lasting grey faults. Estimates were wrong by up to 12 times. The leader's gauges forgot a slow link after
30 s, or with the leader, and no drain stopped before its deadline.

## What is measured

| Option | Consequence |
| --- | --- |
| Store the gauges, which compare each report with the move's share | They see only moves that are sending, so they miss retries, cuts and a slow store. They blame all four links of a path, and cannot show less than a twentieth. Just after one failed drain they gave 2m27s for what took under 30 s. |
| Stretch estimates by the last job's overrun | Only considered. It would stretch a single move for a rack's uplink, and one rack's drain for another's fault. |
| Work rates out of the stored jobs | Only considered. The history holds ten racks' drains, so a rollout would forget most racks. |
| **The plan's bytes over the time that they took** | Chosen. It needs no theory of the fault. |

The rate is laid on the narrowest link that the slow moves share: the source's uplink if they left several hosts, and else the host's link. For a return it is the
other end. That is a convention and no diagnosis: busy destinations count against the source's uplink, so the next drain of that rack is right and another rack's learns nothing.

A job measures nothing if it was steered, was prepared, copied local disks, or was mostly not a matter of links. If all its retries came within 3 s, they are left out as
one incident. The rate is forgotten once any job carries a quarter more there. It never refuses a job, or a mended link could never be found to be mended.

### A second dry run

The review's fleet was drained under each lasting fault, brought home, and given another leader. A dry run then preceded a second drain. Each row is one run, on three cores of a
machine with a load of 50 to 100, so the two drains of a row often differ by more than the target of 25%.

| Condition | First estimate, s | First drain | Second estimate | Second drain | Error |
| --- | --- | --- | --- | --- | --- |
| The uplink carries 40 Mb/s of 400 | 2.9 | 36.4 | 38.8 | 32.4 | +20% |
| 2% of its frames are lost | 10.1 | 17.2 | 17.3 | 14.5 | +19% |
| It is down for 0.5 s in 3.5 | 10.1 | 14.9 | 15.1 | 18.3 | -17% |
| It is down for 2 s in 7 | 10.2 | 30.8 | 33.1 | 23.7 | **+40%** |
| One flow in 8 is dead | 10.2 | 12.4 | 10.1 | 13.5 | -25% |
| One flow in 4 is dead | 10.3 | 29.4 | 30.7 | 13.5 | **+128%** |
| No fault but the machine's load | 10.3 | 15.8 | 15.3 | 10.7 | **+42%** |
| Each fsync of the store takes 100 ms more | 10.6 | 23.3 | 24.5 | 22.8 | +7% |
| 2% are lost, with two busy VMs at 2 Gb/s | 2.3 | 16.0 | 13.9 | 19.9 | **-30%** |

The second estimate is within 13% of the first drain in all rows but one, in which that drain was just under the threshold. So the misses are those of a sample of one. Destinations
beside busy loops were not tried. The last two rows follow two corrections. The time before the first move and after the last had been left out, and a slow store
then measured nothing (-43%). Pages that a busy VM sent again had been left out too, and the next estimate counted them twice (+40%).

## When to give a move up

The brief wants a move aborted as soon as it is known to be late, and nothing can know that a slow link will stay slow. Only the configured rate gives certainty, and the
source already aborts by that. It is often nearly the whole window.

| Option | Consequence |
| --- | --- |
| Abort when the forecast is late | Only considered. A fault of a few seconds would end a drain that had time to spare. |
| Abort the moves that cannot all fit | Only considered. The smallest already go first, and the rest cost nothing while they wait. |
| **Warn when the forecast is late, and abort on long evidence** | Chosen. |

The warning needs three late forecasts in a row, and a twentieth of the window. To be given up, a move must be in its first pass, and be late even with the link to itself at
1.5 times the most that the link has carried. The link must have been slow for as long as the job has left, or a tenth of that if an earlier job found it as slow.
A second with nothing sent starts that count again, since a cut may heal at any moment. A VM that would be restarted instead is never given up early.
The destination keeps what was sent. What remains is a link that recovers in the window's second half: such a move might have made it.

On the uplink of 40 Mb/s with 20 s, the two large VMs were given up 5.5 and 3.3 s before the deadline. The drain still ran to its end for the small ones. It moved
3, 1 and 5 of 8 VMs, and the code before it 4, 0 and 2 in runs beside those.

**The forecast can cry wolf.** In a full rack's drain among 106 uneven machines, it said 25 minutes for the first three, with 4.5 minutes of bytes left. Commit 72f6e5fe did the same.
The cause is not proved. The forecast is the longest move's end, stretched up to eight times by how slowly that end has come nearer, so a few slow paths can stretch all of it.
A model has since shown that, and [it is mended there](bugs/bug-1820-answers-of-drains.md#the-forecast).

## Extending a deadline

A source may pause its VM until the deadline in its grant, with no controller. So the later deadline is first only written to the job's record, and grants carry it once
the ledger has confirmed that. The request has the window's whole length, so it can be repeated. The order stays as it was given, so a script's repeat still finds its job.
A rollout's drain can be extended only through its rollout, which keeps it inside the daily window. The simulation's rule `window` goes by the stored record.
