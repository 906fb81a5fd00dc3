# Sick hosts, and drains that degrade gracefully

**Decision.** Each host has a record of its failures, and one on probation is chosen only when no sound host can take the VM in time. Measured
rates decide the order of moves, and never their shares or whether a job is refused. This fixes bugs 165 and 172.

**The problem.** An independent review found that Ferry survived a fault, but could not live with one that stays.

- **Bug 165.** The controller knew only whether a host had answered its last poll. A flapping host is empty, so it looked like the best
  destination. At 85a756e2, [sick-fleet](../scenarios/sick-fleet.yaml) made 45 attempts for 20 VMs, ended partial, lost 12,684 requests and
  lost a VM with its new host. The judge excused those losses.
- **Bug 172.** A VM that needs most of its path went first, reserved the configured rate, and did so again after each failure. With the uplink at
  half its rate, four such VMs kept all 24 quiet ones of [hot-blocks-quiet](../scenarios/hot-blocks-quiet.yaml) from moving.
- A move that took over a second to set up was cancelled as a crawl, and the network was blamed: 26 of 54 attempts on destinations that were short of CPU.

## Probation

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| Where is the record? | One small document in the ledger for each host that has failed. | In the host's own record, every flap would wake all that watch hosts. The record can be recomputed, so a wiped store may forget it. |
| Is a sick host barred? | No, it is ranked: sound, failed once or slow, failed again. A tight packing onto sound hosts is tried before any other host is used. | A bar would refuse drains after every rack-wide hiccup. Admission plans again without health if that lifts a blocker. |
| What is "room"? | Memory, and links that can carry the VM within 90% of the deadline. | One sound host among 39 on probation would otherwise take a whole rack over one link. |
| Crash or upgrade? | An agent that is told to stop leaves a note, and the next one reports it with a random number for its run. | A restart of 200 ms falls between two polls. A note for "running" would let a wiped host pass. |
| Whose fault is silence? | Not the host's, if over half of the fleet or over 50 hosts fail within 1.5 s of it. | We considered requiring an answer from another host during the failed poll. A controller that is short of CPU passes that test. |
| Does a failed move count? | Only once a second source has failed there, and both are sound. | A source that is cut off, or lies, would put every host that it tries on probation. |

At 4,000 hosts each is polled only every 8 s. So a host that has failed or answered late once is polled ten times a second for a minute, up to 16 hosts at a time.

A copy that has begun survives a first failure of its destination, and a spare there is still used, since one restart should not cost a large VM's copy. A second failure cancels it.

**What failed.** Late answers, of over 500 ms, first counted like any failure. Ten random sick fleets were then drained on a machine with a load of 200, where setting a move up took 6 to 18 s.
Sound hosts became "failing" within two seconds, one after another, and each cancelled its moves: 16 VMs made 81 attempts, and six of the ten drains missed their deadline.
Late answers now only make a host suspect, and cancel nothing. Each VM also has a budget of restarts, which is larger the better the evidence is.

## Slow paths

**A small VM as a scout** was only considered. A destination may have been given only one large VM, and a small one can land on a slow host before any crawl is noticed.

**A probe** sends 256 KiB to 1 MiB before the first move to a destination, and ends at the first burst that reaches a quarter of the path's rate. Only a slow path is
probed for the whole 400 ms. In sick-fleet, the host at 50 Mbit was marked 0.86 to 0.89 s after the plan, in the first four runs, with no VM sent there.

**What failed.** At first, a move that crawled had a third host probe its destination, and one slow result marked it. On a machine with a load of 250, every
probe was slow: three sound hosts were marked in turn, 15 moves were cancelled, and the drain ended partial. A mark now takes two slow probes and a
fast control, in which the witness probes the source. If the control is slow too, the move stays where it is.

A host that is short of CPU can pass a probe. So a move that goes on crawling for 5 s still tries another destination, as it does at once if the agents are too old for probes.
A move that is not set up gets 5 s, and its reason no longer names the network.

## The order of moves

Each report of a move is compared with what the schedule expected of it, and added to a gauge for each of its links. That costs four updates of a map.

**Limiting shares to the measured rates** was considered and dropped. One slow move makes all four of its links look slow, and a schedule that believed it would
never send enough to learn otherwise. A wrong order, by contrast, leaves no link idle.

So a move has a standing, and gets what the better standings leave: in turn; needs more than its path carries; has failed to converge, or would; does not fit
before the deadline; has failed twice. Only the last waits for other jobs too, since one failure may be a burst, and a move by hand should not then wait for a whole drain.

**What failed.** The first version let hot passes run until they had sent 1.25 times their forecast, and trusted each profile about what would converge. Only 16 of the 24 quiet VMs moved:
a first pass of 32 MiB is over before a rate is known, and three busy VMs held the link for 36 s. Now any move that needs more than its path carries waits, and
hot passes give way once they have clearly cost more than they should, whatever the profile said. The destination keeps what was sent.

**A second failure.** On a starved machine, sick-fleet sent 2.6 GiB and moved only 7 of 20 VMs. Two large VMs that could not finish had sent 0.9 GiB of that. Our reading is that they got "what the others
leave" of a link that was already full. A move that is out of turn now gets nothing of a link that falls short, while an earlier move can use it. We could not repeat that load to measure the gain.

## Results

The lab runs in this table were on four cores of a shared machine, whose load was between 100 and 300. They show outcomes and counts, and their times are rough.

| Run | At 85a756e2 | Now |
| --- | --- | --- |
| sick-fleet | Partial, 45 attempts, one VM and 12,684 requests lost | Drained in 45 s, with 26 attempts, none to a sick host, and no request lost. **It missed its `wire_ratio` and its silence.** The same fleet without faults took 42 s at 85a756e2. |
| sick-fleet at an eighth of its sizes and rates | not run | Drained at 1.19 times its wire bound, with 20 attempts, none to a sick host, and no request lost. It missed its silence, in a stall that stopped the prober too. |
| hot-blocks-quiet | None of 24 quiet VMs | All 24 |
| Three of the six random sick fleets that had missed their deadlines | not run | All drained, with one attempt for each VM. They ran one at a time, and had run two at a time before. |
| A healthy drain of 14 VMs over 300 Mbit, alternately | 12.5, 12.8 and 12.1 s | 13.0, 12.8 and 12.3 s. Its probes account for about 0.04 s of the link. |

Three runs of sick-fleet at bfb7e05c had a quiet machine with 32 cores. They drained at 1.08, 1.08 and 1.39 times the wire bound, and `power_off` was done in 2.3, 2.3 and 22.8 s.
None put a VM on a sick host or lost a request. In the third, the whole machine stalled for 4 s. The first two each failed on one silence of an idle VM, of 51 and 54 ms ([bug 226](bugs/bug-226-idle-stand-in-waits-for-one-cpu.md)).

These are from [the model of a rack](noise-rules.md), as means of five seeds: seconds, and in brackets the copies thrown away. Its other ten cases changed by 2 s at most. Its probes take no time.

| Trouble | At 85a756e2 | Now |
| --- | --- | --- |
| None | 235 (0) | 235 (0) |
| Four of sixteen destinations fall to 1 Gbit | 242 (17) | 240 (7) |
| Eight do | 386 (45) | 313 (8) |
| A source falls to 2 Gbit | 469 (10) | 462 (10) |
| The uplink has a tenth for a minute | 294 (78) | 302 (89) |

With eight slow destinations, one version took 579 s. A VM that fitted on no sound host went from one slow host to the next, 18 times. A move now leaves only for a host that may be twice as fast.

## Left open

- A cut or a freeze of under a second is noticed only if a poll happens to meet it. The judge counts only failures of 2 s or more, and restarts.
- A host that is cut off only from other hosts, or from tenants, has no record until moves to it fail.
- A fast link that still carries 2 Gbit/s passes its probe, and is found by the first move, whatever its size.
- A move that has begun and then waits still gets a fiftieth of its configured path, which is a tenth of one that carries a fifth.
- On a starved machine, a sound host is still marked slow now and then, until its retest 10 s later.
- Admission still goes by configured rates, so a drain can be accepted that the real links cannot finish.
- The rates of links that are not marked slow are not handed to the next leader, which measures them again within a second of sending.

## Against 85a756e2

sick-fleet alternated on a 32-vCPU EPYC machine that ran nothing else, after [the change to idle stand-ins](bugs/bug-226-idle-stand-in-waits-for-one-cpu.md). The older lab declares dead hosts down before its `power_off`.

| | 85a756e2 | 670fe59c |
| --- | --- | --- |
| Verdict | fail, fail, fail | pass, pass, pass |
| Wire ratio (limit 1.4) | 1.59, 2.58, 1.58 | 1.08, 1.09, 1.08 |
| Attempts, for 20 VMs | 39, not recorded, 33 | 20, 20, 20 |
| Requests lost | 9,478, 15,393, 0 | 0, 0, 0 |
| A VM landed on a sick host | yes, yes, no | no, no, no |

In the second run of 85a756e2, the whole machine stalled for 11 s.
