# Where a rack's drain spends its time

**The question.** What limits the drain of a whole rack once its links are as fast as the machines can fill them? [The only earlier full rack](separate-machines.md) ran at 400 Mb/s a host, so it
could only find that the wire was the limit. On one machine, all hosts share 32 cores with the lab's switches. Only 80 hosts with cores of their own can show whether the controller keeps them busy, and which come last.

**The answer.** The hosts mostly waited for the controller, because of a rule about staging that needs many slow hosts to show. With that mended, the rack takes twice its limit, and the machines' network sets the time.

## Method

[largest-rack](../scenarios/largest-rack.yaml) ran on 106 virtual machines: one of 8 vCPUs and 32 GiB for each of 80 hosts, and 26 for the control plane, the probers and 3,920 more endpoints. `ferry lab time` makes the tables from the record.

**This is the rack's 1,200 VMs at a 32nd of their size,** 940 GiB in all, because no machine of such a cluster has more memory. The VMs are stand-ins whose memory does not compress. Every figure is from one run.

The machines' network is a tunnel on their own cores, with round trips of 1.5 to 7 ms. Their processors differ, and their own hypervisors take up to a seventh of the time of some. So the fleet is all grey failures, which Ferry was not told of.

**The limit** was counted with `iperf3`, four flows on each of the 40 pairs of hosts at once, through the lab's links, with no VMs and no probers. The pairs carried 317 to 1,444 Mb/s, 961 at the median and 38.7 Gb/s together.
So the rack's memory needs **209 s** if the work could be spread evenly. It cannot, since only a VM's own host can send it: a tenth of the pairs need over 360 s, and the slowest 637 s. A slow pair's fault may be at either end. The links' stated rate would allow 135 s.

## The first table

The code is 72f6e5fe, with the recording of cores added.

| | |
| --- | --- |
| Time | **Not done at its deadline of 600 s:** 1,130 VMs moved, and 296 attempts failed. The estimate was 176 s. |
| First move begun: half, 90% and the last of the hosts | 76, 177, 213 s |
| Last first pass done | 585, 596, 599 s |
| Last VM moved, and its old memory checked | 585, 597, 599 s |
| A move's wait for a share of the links: typical, and the slowest 1% | 4.0, 62 s |
| Its first pass; later passes | 16, 80 s; 0.04, 8.5 s |
| Its pause; its route | 18, 47 ms; 137, 408 ms |
| Sources, until 90%: sending a first pass; later passes | 45%; 1% |
| **Waiting for the controller to set a move up;** for a share | **51%;** 3% |
| Their links | 23% full |
| Their cores: programs, kernel, packets, stolen, disk, idle | 5, 13, 9, 5, 0, 67% |
| Destinations' cores | 6, 17, 8, 4, 0, 65% |
| Why the last were last | Nothing set them apart. All had waited for 52 to 61% of the time, as the median host had. |

One copy, identical memory, never lost and the order of routes held. The promises of time did not, and 11,782 of 110 million requests were lost. All but one of the 3,175 runs of losses lay beside a stall of the plain probe between the machines, which saw 555,000.

## What we changed

| Change | Why | Its own gain |
| --- | --- | --- |
| A move that waits for a busy host no longer counts among the 24 that are set up for an uplink | Two such moves on each of 12 hosts filled that count, and the other hosts could set up none. The busy hosts were slow, so they stayed the ones with the most left, and were served first again. Hosts that run at their stated rate soon change places, which hides this. | From 1.3 to 1.9 GB/s, to **3.4**. Waiting for a move to be set up fell from 51% to 2%. |
| An uplink is closed to doubtful moves only once as much is given out as it seems to carry | Slow hosts make their uplink seem as slow. At the end of a run, three hosts stood idle for 14 s with moves set up. We think that this rule held them. | Not timed by itself. |
| [A window whose target grows with the path's round trip](jitter-window.patch). **Not kept.** | Windows stood at 32 to 130 KB, because round trips of 5 to 7 ms beside a least of 1.5 read as a queue. | 3.0 to 4.0 GB/s against 3.3 to 3.5. The median pause rose from 21 to 26 ms, and the worst from 74 to 95. Clients lost 2,715 requests against 140. |

The first and third were timed with VMs of a quarter of that size, which took 152 and 126 s. Those totals say little: in the first, the leader had measured the reflectors at 12 moves a second, which alone needs 100 s, and in the second it had not.

**Our wrong guess** was that the windows were the cause, since three hosts alone had also run at half of what `iperf3` gave. But the delay is a real queue in the tunnel, and a wider window mostly lengthens it.

## The second table

The code is a9edb638, with both rules mended, the same seed, and **other machines**. `iperf3` carried the same 38.7 Gb/s, from 298 to 1,461 Mb/s a pair. Eighteen pairs were under 600 Mb/s, and the rest over 1,180.

| | |
| --- | --- |
| Time | **419 s, 2.0 times the limit of 209.** All 1,200 VMs moved, and 157 attempts failed. The estimate was 142 s. |
| First move begun: half, 90% and the last of the hosts | 1.6, 2.6, 2.9 s |
| Last first pass done | 309, 364, 406 s |
| Last VM moved, and its old memory checked | 310, 376, 419 s. The tail is 43 s. |
| A move's wait for a share of the links: typical, and the slowest 1% | 8.2, 122 s |
| Its first pass; later passes | 17, 78 s; 0.05, 15 s |
| Its pause; its route | 18, 41 ms; 122, 288 ms |
| Sources, until 90%: sending a first pass; later passes | 85%; 2% |
| Waiting for the controller to set a move up; for a share | 1%; 12% |
| Their links | 38% full |
| Their cores: programs, kernel, packets, stolen, disk, idle | 6, 14, 10, 3, 0, 66% |
| Destinations' cores | 6, 22, 11, 4, 0, 57% |
| Why the last four were last | Two are in pairs that carried about 450 Mb/s, at which their memory alone needs 450 s. The other two are in fast pairs, and sent much of theirs to hosts of slow ones. None had more work, and each had 2 to 6 failed attempts, against the median host's 2. |

One copy, identical memory, never lost, the order of routes and convergence held. **Silence, slowdown and loss did not.** The median move's longest gap was 110 ms, and the control VM's 39. Clients lost 106,872 of 83 million requests,
nine times as many as before. Every run of losses lay beside a stall of the plain probe, and of those that the report lists, 97% were at one prober's machine. We did not find out whether the fuller network made that worse.

## What stands in the way

- **The machines' network.** While all hosts had work, they sent 3.5 to 4.0 GB/s, where `iperf3` got 4.8 with no VMs or probers beside it. Cores were two thirds idle, and disks were not used.
- **Slow hosts at both ends.** Only a slow source can send its VMs. A slow destination could be avoided, but the rack had just 15% more room than it needed. 140 of the failed attempts left a destination for being slow. All failed attempts wasted 22 GiB, or 2%.
- **The controller cannot tell slow hosts from a slow uplink.** Behind an uplink that is narrower than its hosts' links, it runs only enough moves to fill it at their stated rates. If most are slow, it adds none, and the uplink stays part empty.
  This run had no such uplink. The cure would be to add moves for as long as the total rises.
- **The live forecast** said 25 minutes when 7 were left.
