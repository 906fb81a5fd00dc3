# Rules for a noisy machine

**Decision.** Twelve rules in the controller dealt with overloaded or stalled hosts, as met on a test machine. We took each out in turn,
deleted the four that earn nothing in a fleet, and kept the eight that do.

**The problem.** Most came from [hunting chance failures](chance-failures.md), and several from reading alone. Each made the runner harder to
follow, and nobody knew whether a real fleet needs it.

**How they were measured.** Each rule was switched off alone, and the result put to the unit tests and to whichever of these could show it:

- **Labs**, with and without the rule at the same time, on a machine that was busy with other work. They show outcomes, counts and seconds.
- **A model of a rack** (`go test ./internal/controller/jobs/job -run Rack -v -seeds 10`). The real decisions drain 64 VMs of 4 to 28 GiB
  from eight hosts over a 27 Gbit uplink, which takes 235 s without trouble. Hosts and links are modelled, and VMs write nothing, so it
  says nothing about pauses. Its figures are means of ten seeds.

## Deleted

| Rule | With it | Without it |
| --- | --- | --- |
| Leave a crawling move alone while an unrelated one crawls too. | Model, two destinations at 1 Gbit: 332 s, and 547 s at worst. Lab, two at 100 Mbit and VMs of 256 MiB: 10.2, 10.4, 15.4 and 17.3 s. | 240 s, and 245 s at worst. Lab: 9.7 to 11.1 s. With VMs of 64 MiB, the lab showed no difference. |
| Believe a small drop in a VM's writing only when it is seen twice. | `thin-uplink`'s dry run was rightly refused 359 times of 359, 231 of them beside 12 or 16 busy loops on four cores. The whole scenario, beside 12 loops, failed once in 17 runs. | 358 of 358, and no failure in 17. |
| Do not mark a host slow if it received under 1 Mbit. | Model, hosts that stall for 3 s: 238 s. Lab, a destination frozen for 2.5 s: 12.5 to 12.9 s, and 25 moves in each of 8 runs. | 238 s. Lab: 12.4 to 13.0 s, and 25 moves. |
| Rest for a tick after the controller was frozen. | Lab, the leader frozen for 2.5 s: 8.0 to 8.6 s, and 20 moves in each of 12 runs. | 8.0 to 8.4 s. In one run there was a 21st order, for a VM that had already left, and its source refused it. |

The first rule did earn something. When the model's uplink drops to a tenth for a minute, ten copies are now thrown away, where none was.
That drain takes 289 s either way, because a move is restarted only when it has little to lose.

## Kept

| Rule | Without it |
| --- | --- |
| Once pages flow, only the source judges whether the destination is alive. | Model, a host misses its polls for 2 s in every ten: 6.2 copies thrown away instead of none, and 255 s instead of 235. |
| Add no moves when most are slow. | Model, the uplink is halved for a minute: 12.4 copies in flight instead of 5.9, in the same time. Each holds its memory twice, and has less of the link for its pause. |
| Profile a VM four times before refusing it. | A rack takes 0.5 to 1.9 s to plan, so the 1.2 s of watching can pass in one round. On a simulated clock, with 1.2 s for each plan, a VM that bursts for a quarter of the time was refused in 376 of 1,000 tries instead of none. |
| Admit against the configured link rates. | All three jobs in `TestAJobGetsItsWayThoughAHostThatItNeedsSeemsSlow` fail. A guess that lasts ten seconds would refuse a drain of twenty minutes. Admission is also simpler for not knowing about health. |
| Drop a slow mark on a host that a move cannot avoid. | The move starts with the slow rate as its path's, and its source plans by that until the end. No test noticed, so one was added. |
| Do not give a move up for its forecast to a host that is marked slow. | A move with nowhere else to go ends at once as too late (`TestNoMoveIsGivenUpForWhatItsDestinationOnlySeemsToCarry`). |
| Keep room on unhealthy hosts when the VMs fit nowhere else. | `TestATightFitOutlastsDestinationsThatComeBackOneByOne` fails, and that is what restarting the agents of a full fleet looks like. The model's VMs can be packed in many ways, and there the rule saved only a second. |
| A leader that is deposed during admission refuses nothing. | It refuses on evidence that it could no longer gather (`TestALeaderThatIsDeposedDuringAdmissionRefusesNothing`). Leaders change in any fleet. |

The last five are kept for the outcomes that they protect. How often a real fleet meets those cases has not been measured.

## Wrong guesses

- *Two moves that crawl at once have one cause.* On a single test machine they do. Among 4,000 hosts they may well be two bad links, and
  the rule then kept both moves on them.
- *Blaming the source, after two crawls in a row, could go too.* With four slow destinations the model is three times faster without it.
  But with one slow source, all ten drains then restarted moves until their deadline.

## Left as it is

- `thin-uplink` can still be admitted where it should be refused, if the machine starves its VM of CPU. The one failure in 17 above was such an admission.
  The cure is still to read how long the VM waited for a CPU.
- With 0.5 s for each plan, four rounds of profiles make a full rack's refusal take 3.1 s on the simulated clock, and the aim is 2 s. Profiling
  while the plan is made would cure that.

## Later: how many destinations a source tries

A source that met two slow destinations in a row used to blame itself, and tried no third until one of its moves was fast. Two in a row is
likelier than it sounds, because slow hosts fill last and so stay the emptiest. A source now gives up as many as eight, or as many as there
are, before it takes the blame, and one fast move then marks them all slow. These are the model's means of five seeds: seconds, and in
brackets the copies thrown away.

| Destinations given up before the source is blamed | 1, as before | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| Four of sixteen destinations at 1 Gbit | 760 (2) | 728 (8) | 411 (17) | 243 (17) |
| Eight of sixteen | 701 (12) | 770 (23) | 411 (53) | 366 (52) |
| One source at 2 Gbit | 416 (1) | 424 (4) | 436 (5) | 463 (10) |
| The uplink at a tenth for a minute | 289 (11) | 291 (23) | 291 (42) | 296 (71) |

The model's other eleven cases changed by a second at most. So eight makes a slow source about a tenth slower, and a drain among slow destinations
up to three times faster. We guessed that four would do for four slow hosts, and did not find out why it does not. One more try for each
new move was only considered: a large VM whose second destination is also slow would stay there for minutes.

A move that has sent nothing at all is still tried elsewhere only once, and marks no host slow. That is close to a rule deleted above, which
[a rack cut off from the store](cuts.md#what-it-costs) gave a use.
