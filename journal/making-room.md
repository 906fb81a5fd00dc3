# Making room

**Decision.** When no host has room for a VM, a drain or a return moves other VMs out of the way. A bounded branch and bound looks for the fewest such moves, and they become tasks of the same job.

**The problem.** In [make-room](../scenarios/make-room.yaml), every host is 80% full. The fleet has room for a rack, but no host has room for its largest VMs, so the drain was refused.
Three extra moves are enough, and an operator had to work them out by hand.

## Choices

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Whose moves are they? | The job's own. | A job of its own would need its own window, cancellation and recovery, and a way to wait for it. As tasks they get all that, and every policy check. |
| What orders the moves? | The *waves* that `ferry move` already had, now worked out for each host, and stored. | A graph of dependencies would go stale with each fault. A move starts only when its host really has room, so a stale wave costs time and never overfills a host. |
| What if a fault spoils the plan? | Every placement may add extra moves, and drops those that nothing waits for. | A plan that is made once fails with its first dead destination. |
| How does the planner know 120,000 VMs? | Each host has a list of its residents, which is replaced and never changed, so snapshots share it. | Looking VMs up during a plan would mix two instants. |
| How does it know which can move? | It supposes that they are idle, profiles only those that it chose, and mends the plan. | Profiling a VM tracks its writes, which no bystander should pay for needlessly. |
| What does a preparation do? | It copies the extra VMs ahead, and only holds the room of those that wait for them. | Making the extra moves early would pause VMs outside the window. |
| Do extra VMs return? | No. | That would double the disturbance for no gain. |
| Which VM gets an emergency override? | One that a plan leaves blocked. Throttling comes before silence, and making room before ignoring spread. | Giving the order's policy to every VM, as a move does, lets all of them pause for longer. |

An integer program was only considered. It needs a solver outside Go, and says nothing of the order in which moves can be made.

## The search

It first mends the plan for one blocked VM at a time. It then places all queued moves anew, largest first, and keeps that only if it needs fewer extra moves.
It stops at one extra move for each VM that is larger than every hole, or when its effort is spent. So it can miss the best plan, or a feasible one.

`go test ./internal/controller/plan -run 'Fewest|OneAfter|Uneven' -fleets 2400 -v` gives these figures.

| Fleets | Result |
| --- | --- |
| 2,400 of four or five hosts, against trying every sequence of up to four moves | The same number of moves in all. 1,004 needed extra moves, and 589 had no plan. An earlier version made one move too many in one of 6,000. |
| 771 pairs of orders that fit together, given one after the other | All fit. Before an earlier job could get extra moves for a later one's sake, 3 of 621 did not. |
| 90 of 96 uneven hosts, which can be drained by construction, and end 92 to 98% full | See below. |

An independent review found that the first version refused such uneven fleets (bug 390). The small fleets had hidden that, because the eight hosts that the search tries were all of theirs.

| Change, each on top of the last | Uneven fleets refused |
| --- | --- |
| The first version | 40 of 40 at 96% and 98% |
| Try every host with one extra move before any with two, and make a greedy pass first | 19 of 30 |
| Rank a host lower if only VMs as large as the newcomer could leave it | 14 of 30 |
| Rank a host lowest if it has a VM of the newcomer's spread group | 22 of 90 |
| Count only the residents that really have somewhere to go | 0 of 90 |

One of the review's eight fleets was still refused. It ends 98% full, and three VMs of 8 GiB were left beside 55 GiB of holes, nearly all of 1 GiB. Each needs about five more moves, in chains.
The search spent its effort on proving that one to six moves would not do, and on swaps of equal VMs. If both passes fail, a third now allows 64 moves at once, and moves only VMs that are smaller than the one that waits.
That fleet then needs 40 extra moves (`TestRoomIsGatheredFromScraps`). It was the only one refused among 40 from the review's generator. Our own generator showed no such fleet in 30 at 99%.

`-bench MakingRoom` plans among 4,000 evenly filled hosts. These are single runs on three cores of a busy machine. An admission plans twice if it adds extra moves.

| Drain | 80% full | 88% | 90% |
| --- | --- | --- | --- |
| One rack | 0.2 s | | 0.5 s, with 80 extra moves |
| Ten racks | 1.2 s | 2.5 s, with 800 extra moves | |

## Holes for the largest VMs

Balancing the links sends small VMs to the emptiest hosts, which are the only ones that could take a large VM. A host now has a penalty if a smaller VM would take its last such hole.
Six drawn fleets of 200 uneven hosts each had six racks drained in turn, with no return. The drains' estimates did not grow.

| Penalty | Extra moves at 78% full | At 84% |
| --- | --- | --- |
| 0 | 63 | 183 |
| 0.3 | 0 | 9 |
| 1, which was chosen, 3 and 10 | 0 | 7 |

## Ranked destinations

An order's `prefer` and `avoid` are strict tiers. A penalty alone would not do, because a VM compares only 64 of 4,000 hosts. If the preferred hosts cannot take every VM, the largest go elsewhere, so that the fewest move twice.
Ten racks fit exactly into eight empty ones, with an estimate of 106 s against 86 s.

## Wrong guesses

- **That more effort would cure the uneven fleets.** It was spent on hosts that only looked cheap, such as one whose small VM could go nowhere because of its spread group.
- **That a preparation's extra moves free room.** A drain counted on them, dropped one of its own, and was refused with an estimate of 1,000 hours. The simulation's tight fleets found that.
