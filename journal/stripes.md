# Stripes

`--stripe N` cuts each rack into *parts* of N hosts, and closes one part of every rack at a time. A part is a place named by its hosts, `r7h0+r7h1`, and takes a rack's stages in the same record.

## The problem

At 32 GB a VM, a rack's uplink needs 21 minutes, and its hosts' links 6. Ten racks at once therefore take six hours, and four hosts of every rack about three.
On 100 modelled hosts, a rollout of hosts that were named one by one took 330 s against 524 by racks. Only 39% of its VMs stayed in their rack.

## The unit

| Option | Verdict |
| --- | --- |
| A whole stripe of 400 hosts | Any one host holds up all, and every wave waits for its slowest. Only considered. |
| Four hosts of ten racks, which is as large as a rack | It needs the fewest jobs. But with 1% of hosts sick, a third of such units have one. Only considered. |
| Parts, drained ten to a job | To cancel one part's drain would cancel ten. Only considered, but see the last section: a thousand jobs do cost too much. |
| Each host by itself | 4,000 jobs, checks and commands, and a record that outgrows the store. |
| **Parts, each with its own job** | Chosen. A sick host delays only its own rack. |

A part could have had a maintenance for each host, or a short name that the rollout's record explains. Holds outlast a wiped store and records do not, so the name itself lists the hosts.
Every guard that takes a place then holds unchanged: the hold, the survey, the check, the claim, the fence and the undrain.

A waiting part is split if some of its hosts hold it up for 30 s, and into single hosts before its last try. A record has room for 200 such splits.

## Where VMs go

A rollout's drain fills, in order: hosts that are done in its own rack, others that it prefers, any host of its own rack, and the rest. A part prefers other racks' parts only if its own rack is short of room.

- **Wrong guess:** that every drain of the second wave should try the canary, as racks do. Another rack's VMs then filled it, and three racks of 24 VMs ended with 32, 24 and 16.
  Now the canary's own rack tries it, and no other part gets its command until that drain has ended. That also keeps a patch which cannot run VMs off 396 more hosts.
- **Balancing the links filled hosts to 100%,** since it gives each host with room an equal share. Hosts that are done are now filled to their mean first, in either order.
  Six racks of 16 VMs, taken one at a time, ended with 25, 26, 19, 16, 10 and 0. They now end with 20, 20, 19, 19, 18 and 0, for the same 112 moves.
- **By racks, the last wave still ends empty.** A VM that goes there after its reboot makes a move that nothing else needs, so an even fleet costs a tenth more moves: 1.19 where the target is 1.12.
  A return would not do it either, because that empties the wave before. It was not built. In stripes the empty hosts are spread over all racks.
- `--max-fill` is a hard limit in the planner's one test for room. It is off by default, because it refuses drains that fit.

## The control plane

A control machine that is no host loses no power in stripes, so its rack is not kept apart. Three such racks would otherwise take 30 waves. No part has two hosts that are control machines.

## Schedules

A schedule used to hold its rack up whenever it was. Now only one does that could open before the rack is back: twice its drain's estimate, two hours for the command, and `--return-within`.

## A night at real sizes

`real-night` has a sixteenth of the memory and of the time, and real links. It ran once, on a quiet machine with 32 cores.
All 240 hosts were rebooted in 762 s, which is **3.4 hours on its clock**, with 1.125 moves for each VM. Ferry's own delays count sixteenfold.

| Phase of a part, in seconds | Bound | Half | Last |
| --- | --- | --- | --- |
| Drain and check | 24 | 28 | 36; 64 and 170 for the parts with a slow link, the second across the power cut |
| Claim | | 0.3 | 0.4 |
| Reboot | 37.5 | 37.7 | 64, across the power cut |
| Return | | 0.7 | 1.1 |

The run **failed** its judge: two of 8,173 routes took 545 and 564 ms to reach one host. We did not find out why.
The lab's operator also resumed the rollout 0.3 s after the store came back, which put two parts in doubt. It no longer does that after a mere power cut, and a smaller fleet then goes on by itself within a second or two.
Six racks take as many waves as a hundred, but say nothing of the leader's load. A night at real sizes among 4,000 hosts has not been played.

## A thousand parts: the target is missed

`striped-night` should take 0.6 of `patch-night`'s 27 minutes. Its bound on the wire is 11 waves of 8.2 s and a reboot, or 420 s. To make 132,000 moves in 16 minutes takes 140 a second, and `patch-night` made 81.
**It makes about 60 to 75 a second, and so would need about half an hour.** No run was played to its end.

| Commit | Cores | Parts done | Drain and check, s: half, 90%, last | Claim, s: half, 90%, last |
| --- | --- | --- | --- | --- |
| 5b8a9e51, three runs | 26 | 27, 37 and 42 after 300 s | 68 to 89; 92 to 114; 126 to 149 | 44 to 65; 55 to 81; 78 to 102 |
| about the same | 32 | 1 after 207 s | 96, 123, 130 | 76 for the only one |
| c7bf02d3 | 32 | 14 after 247 s | 94, 146, 188 | 65, 82, 83 |

The last run stopped by itself. One part had waited so long for its first check that a single passing blocker outlasted its patience. That wait no longer counts.
The machine was 30 to 50% idle. Each run includes the leader's crash at two minutes. The canary, which goes alone, drains and is checked in 15 s, and is claimed in 0.3.

| Change | Why | Gain |
| --- | --- | --- |
| Checks share their rounds of confirmation, and one budget of probes | Each asked every endpoint about every moved VM's route | In all runs; not timed |
| Answers share the next step's view and write | Each wrote a record of about 230 kB | In all runs. A step takes 8 ms (`BenchmarkAStepOfAThousandParts`). |
| Parts take turns once those that drain could make 250 moves a second (at first 400) | An admission takes 48 ms alone, 77 ms beside 29 others and 204 ms beside 99 (`BenchmarkAPartOfAStripe`) | None seen |
| Ten checks at a time | Checks overloaded hosts, failed and were repeated | None seen |
| A claim or a check views only its own place | Steps came 11 s apart, and views took 6% of the leader's time | Gone from the profile; no faster |
| No search for an exact packing within one rack | It took 7% of the controllers' time in an overloaded lab | Not timed |
| Pushed routes are listed without their rights | Those were sorted and thrown away | Made after the last run |

What stands in the way:

- **Drains are admitted at 0.5 a second,** one at a time, and 1.2 are needed. That is just the 60 moves a second. Planning explains 0.1 s of each 2 s, and we have not found the rest.
  An admission keeps the others waiting until the ledger has its record. The cure may be to write those records together, or to drain several parts in one job.
- **Pushing routes to the dead rack took 37% of the leader's time** in the last profile, nearly all of it under the inventory's lock, and the collector another 29%. Every check repeats that for each of 40 silent hosts.
- **A claim that waits 5 s needs another check,** which makes the other claims wait longer.

Wrong guesses: that a benchmark of the planner shows what an admission costs, and that a cut-down fleet would. On four shared cores, even 120 modelled hosts stopped answering once 15 drained.
