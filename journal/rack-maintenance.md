# A whole maintenance among 4,000 agents

**Finding.** Twice, a prepared rack of 1,200 VMs left in a third of its wire bound, as one job, through a power cut and the loss of the store's leader. No safety promise broke, and
none of 303 million requests was lost. **Both runs missed the limits on convergence, silence and slowdown, and the second left one VM away from home.**

**The problem.** [The full rack](separate-machines.md) and [the whole fleet](whole-fleet.md) had each been run, but never together, never prepared with success, and never beside a probe
that could tell Ferry's faults from those of the machines' network.

[rack-maintenance](../scenarios/rack-maintenance.yaml) ran on 110 virtual machines of 4 or 8 cores: one for each of the rack's 40 hosts, 50 for the other 3,960 agents, and 20 for services. The VMs
are those of `full-rack` with **half their memory**, and links and writers run at 0.06 of its rates. The machines' network is a tunnel on their own cores, and their processors differ by up to a factor of two.
The 118,800 other VMs are records, which simulated hosts claim as agents would.

## The runs

| | Target | First run | Second run, with [the reflector's changes](#acknowledgements-queued-for-20-seconds) |
| --- | --- | --- | --- |
| One copy, identical memory, never lost, sequence order | held | held | held |
| Requests lost | none | 0 of 137 million | 0 of 166 million |
| The drain, over a wire bound of 225 s | 0.4 | 73.5 s, 0.33 | 76.5 s, 0.34 |
| Its estimate as the window opened | within 25% | 75.7 s | **186.9 s** |
| Its estimate when it was scheduled | | **32.5 s** | **46.8 s** |
| The last VM came after the 1,197th by | no straggler | 5 s | **27 s** |
| Convergence: median, worst | 500 ms | 101 ms, **47 s** | 167 ms, **880 ms** |
| Pause in the drain: median, worst | | 8.2, 53 ms | 10.2, 61 ms |
| Silence of a move: median, worst | 50 ms | 18, **133** ms | 23, **185** ms |
| The control's silence: median, worst | | 7, 102 ms | 15, 118 ms |
| Slowdown beyond a VM's policy | never | **73 failures** | **109 failures** |
| A dry run of the rack, five times | 3 s | 1.0 to 1.8 s | 0.8 to 1.8 s |
| A dry run of another rack, beside the return | 3 s | 0.1 to 1.3 s, and **3.4 s** as the return began | 0.5 to 2.9 s |
| From the store's power cut of 3 s until VMs were handed over again | 30 s | 20 s | 26 s; at the old rate from 36 s |
| The unprepared return, estimated at 243 s | all VMs | 311 s | **1,199 VMs in 480 s** |

The second run's machines were noisier: the probe saw 265,000 stalls, against 108,000. Its return ran at about 0.7 of the uplink, and one VM that writes 54 MB/s never converged on its path. It stayed where it was, running.

## Beside the probe

| | First run: beside a stall as long, and not | Second run |
| --- | --- | --- |
| Gaps of over 50 ms | 10,707 and **7,098** | 22,963 and **10,317** |
| Late routes, counted once for each machine | 3,485 and **10,689** | 57 and **280** |

**The probe is too coarse for the gaps.** Among 110 machines it tries each path every 140 ms, and the median unexplained gap is about 80 ms. Such gaps came at 12 to 14 a second in the first 15 s, when nothing
was being copied, and at 9 to 11 a second over the whole runs. So moves do not cause them, but we have not shown that the machines do. The slowdowns are unexplained too.

Of the second run's 280 late routes, 222 were at the host that had lost power, as it filled its table again. The judge excuses most of that wait, and `convergence_ms` leaves it out. Another 56 were on one machine, in the drain's busiest 20 s.

## Acknowledgements queued for 20 seconds

In the first run, the probe showed no long stall *from* the reflectors, but the paths *to* them were up to 19.6 s behind, for as long as the drain was at its busiest. **That was Ferry's doing.** Sweeps ran back to back, so each reflector
sent 60,000 packets a second, and was sent as many acknowledgements, which was more than its machine could take in. [The window](fabric-pace.md) did not notice, because one acknowledgement vouches for all earlier writes, and some paths were
still quick. Sessions timed out, and new ones could not connect.

Two changes were made. **A worker rests after a sweep** for as long as the sweep took, within the 150 ms that a sweep may take ([now only after a long run of sweeps](fabric-pace.md#what-the-window-costs-a-fast-link)). And **a peer has one small packet in flight**, by Nagle's algorithm, which bounds the queue at one acknowledgement for each.
In the second run the drain handed over up to 61 VMs a second, against 36, and none of the agents whose logs we kept lost a session in it.

We could not reproduce the failure on a smaller scale, so **we do not know how much each change contributed**. These are single runs:

| | Before | Nagle | Rest | Both |
| --- | --- | --- | --- | --- |
| 360 prepared VMs and 4,000 endpoints on 27 machines: packets a second into a reflector | 90,000 | 82,000 | | 52,000 |
| and convergence: median, worst | 67, 120 ms | 71, 158 ms | | 83, 143 ms |
| 1,000 endpoints on one overloaded machine, all behind 5 Mb/s on the way back: worst convergence | 513 ms | 923, 834 ms | 890, 678 ms | 694, 669 ms |

The last row shows no gain, and may show a loss: there every path is slow, which the window sees by itself. `thin-reflectors` is too much for 8 cores. On two such machines it passed two runs of four with both changes, and none of four without.

## The store's restart

A host's copies now claim their records in step, and the ledger's client puts the reads in one call and the swaps in another. Each swap ends as it would have alone, which is what
the handover's exploration assumes. `TestSwapsThatShareACallEndAsTheyWouldAlone` tries all 125 companies of three swaps against a real store.

In both runs all 118,800 simulated VMs kept their sequences, and so did about 490 of the real ones. **But a restart aborts each open move, and raises its VM's sequence.** The return had opened about 700
that were waiting for their turn, so 700 routes changed. None was late. In the first run 1,100 records were still unclaimed after 100 s. The simulated hosts had too many VMs each for a host's quota, so the second had more hosts, and no record was left.

## What else the runs found

- **One probe set the estimate.** The second run's window opened on a pace of 7 moves a second. Estimates now go by the median of 20 s. That change has not been run on these machines.
- **A return said that its VMs were held up** by the maintenance that it had just ended. A task kept its reason after it was free again.
- **A founding member of the store ended** when etcd timed out on an overloaded machine. It now tries again.
- **Our first simulated claims starved the simulated hosts.** In a rehearsal with a tenth of the rack they shared a process, and routes were 93 s late. That drain took 0.23 of its wire bound: 52 s, against an estimate of 20.

## What is left

- **Progress is too hopeful at the end.** The first run said "8s left" with 31 s to go, and the second "1s left" for 25 s. The bar counts bytes, so it stood at 30% with 900 VMs moved.
- **The heaviest writers go last**, although the uplink is mostly idle while the reflectors set the pace. They were the last 24 s of the first drain, and the last 45 s of the second.
- One probe of idle reflectors gave paces of 17 and 7 moves a second, where the drains reached 36 and 61.
