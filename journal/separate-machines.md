# A full rack, on separate machines

**Finding.** On 106 machines, Ferry drained 1,200 VMs safely in 12 minutes and lost no request, but missed its limits on
silence and slowdown. We traced the long silences to the machines' own network; the slowdown is unexplained.

**The problem.** One machine holds a tenth of a rack, and shares one clock, one kernel and one memory. Ferry is meant to
drain a whole rack of 1,200 VMs.

The machines were Firecracker guests with 4 or 8 vCPUs and 4 GiB for each, about 1 ms apart: on Linux 6.18 for the full rack,
and 7.3 for the slices, the hunt for long gaps and the real power cuts. Their network is a tunnel, over TCP, that runs on
their own cores, and their processors differ by up to a factor of two. So links ran at `--scale 0.04`, 400 Mb/s a host. Every
figure is from one run. [The earlier runs](earlier-runs.md#slices-of-a-rack-on-separate-machines) include a later slice.

## The full rack

We ran `ferry lab run scenarios/full-rack.yaml --scale 0.04 --part I --peers …` on 106 machines: one for each of the 80
hosts, and 26 for the store, controllers, reflectors, probers and 3,920 other endpoints. The commit was 23c1ebe, and the
seed 2089433231. **That commit still had the ledger's commit inside the pause.** The fleet was ready in 49 s.

| | target | measured |
| --- | --- | --- |
| VMs moved | 1,200 | 1,200, in 1,227 attempts |
| Time | under 20 min, and 1.3 × the wire bound | 12 min 10 s, 1.08 ×; the estimate was 12 min 0 s |
| Promises 1 to 3, and sequence order | held | held |
| Convergence at 4,000 endpoints | under 500 ms | p50 55, p99 337, worst 398 ms |
| Requests lost | none to a move | 0 of 137,826,583, none duplicated, also once the rack was dark |
| Pause, from the VMs' own records of when they ran | | p50 7.4, p99 14.7, worst 19.9 ms |
| Silence | under 50 ms wherever the control is | **missed**: p50 11.6, p99 1,001, worst 2,012 ms |
| The control's silence | | p50 8.1, p99 236, worst 236 ms |
| Slowdown | within policy | **missed** by 14 VMs, for a second each |

So the verdict is `fail`. 142 attempts were silent for over 50 ms, and the control in only 63. We sorted all 10,920 gaps of
over 50 ms, moving or not, by what else could be heard meanwhile:

| During the gap | gaps | median | worst |
| --- | --- | --- | --- |
| The same VM answered a client on another machine | 4,401 | 266 ms | 2,011 ms |
| Its host answered other machines, but not this prober | 4,568 | 135 ms | 1,513 ms |
| Nothing on its host was heard from anywhere | 1,949 | 62 ms | 2,726 ms |
| Only this VM was silent | 2 | | 57 ms |

Only seven of those gaps contain a pause. Two things that the machines do without Ferry account for gaps of this kind, though not for
the longest:

- Plain UDP probes between ten of them, beside plain TCP at 400 Mb/s, saw 8 gaps of 55 to 173 ms in 75 s, each on one path.
- Freeing 2 GiB stalls a guest for up to 56 ms, four times, 2 s apart, as it hands the pages back to its host. A source
  frees a copy after every move.

The longest gaps are close to multiples of 500 ms and recur on a few hosts. In those that we looked at, the machine was
mostly idle and reported no stolen time, and some VMs there also stopped writing, which is the slowdown that was missed. The
next section finds the cause of gaps like those in the first two rows. **It does not explain the VMs that stopped writing.**
The 27 aborts were all of moves that found their path slow, silent or broken, and each VM moved later.

| The busiest machine with | cores: median | peak over 10 s | memory |
| --- | --- | --- | --- |
| a source host | 1.3 | 3.1 | 11.1 GiB |
| a destination host | 2.2 | 3.2 | 12.1 GiB |
| a reflector | 0.7 | 3.3 | 0.5 GiB |
| a store member | 0.4 | 0.9 | 0.4 GiB |
| a controller | 0.5 | 0.9 | 0.4 GiB |
| 512 other endpoints | 0.2 | 2.2 | 2.0 GiB |
| the probers of 120 VMs | 2.9 | 3.3 | 0.3 GiB |

Those include the tunnel. The records came to 2.7 GiB, and the judge took 122 s and 23 GiB over them.

## The long gaps are the machines' network

**Our wrong guess** was that real-time priority caused the gaps: keepers, stand-ins and probers run as `SCHED_RR`, and five
small runs in ten had a long gap with it, against one in ten without. Gaps of a second also suggested the kernel's throttling
of such threads.

We put four source hosts and four destinations on ten machines, with the full rack's 30 VMs and traffic on each source, an
eighth of the memory and 200 endpoints. A drain takes 92 s, and the gaps came back: 261, 258 and 1,014 ms in four runs.

1. **No thread of Ferry's waited.** We had recorded every waking and switch through the gap of 1,014 ms. On the silent VMs'
   host and on the probers', none waited 30 ms for a CPU, and the stand-ins were woken as often as before it. The probers'
   machine counted two TCP timeouts, outside the lab's namespaces, where the tunnel is.
2. **They happen without Ferry.** With nothing running but plain UDP and TCP at like rates, for 240 s, one path stopped
   twice for 1,012 ms, each time with a TCP timeout, and another for 139 ms. Other paths went on.
3. **They happen without real-time threads.** Alternating runs, with nice -20 and a short time slice in their place:

| | `SCHED_RR` | without |
| --- | --- | --- |
| Longest gap that any client saw, ms | 130, 503, 1,010 | 1,002, 174, 256 |
| Stalls of over 100 ms | 1, 1, 3 | 2, 3, 1 |
| Silence of a move: p50 | 9.1, 8.3, 9.4 | 8.4, 7.8, 8.2 |
| and worst | 64, 68, 32 | 28, 102, 24 |
| Runs that passed | 0 | 2 |

From then on a plain UDP probe ran between all the machines, beside the lab. In these six runs and the three slices below,
clients met 24 stalls of over 100 ms, and **the probe stalled in every one**. The control VM misses most of them, because it
is on one path and a stall strikes one or a few. The probe is too coarse to speak for gaps of 50 to 100 ms.

This is evidence from ten machines and a later kernel. The full rack was not run again, and no VM here missed its slowdown.
Real-time priority gained nothing on these mostly idle machines; [the bottlenecks](bottlenecks.md) measures it on a busy one.

**The guess did find a bug.** A destroyed copy's last thread unmaps its memory, and did so at real-time priority, holding a
core against everything ordinary. For a stand-in of 1.5 GiB with no writer, on two cores, that was 66 to 126 ms after each of
12 moves. The keeper now takes the priority away as it kills (6d67b7d), and in 12 more moves no such thread held a core for 10 ms.

## A slice of the rack, with the direct handover

These are **slices, not the rack**: its VMs and traffic for each host, its uplink in proportion, and all 4,000 endpoints and
120,000 routes, at `--scale 0.04`. The last two are `scenarios/separate-slice.yaml`. The machines' network also capped the
uplink, at 1.3 times the lab's rate. [The earlier runs](earlier-runs.md#slices-of-a-rack-on-separate-machines) give every target.

| | machines; source hosts | requests lost | silence p50, worst | stalls of over 50 ms |
| --- | --- | --- | --- | --- |
| 60ab10d | 10; 4 | 3,535 | 20.3, 260 | 53 |
| 1a9f3d8 | 9; 3 | 38 | 16.4, 56 | 15 |
| 563bb65 | 9; 3 | 0 | 15.7, 65 | 13 |

In the first, the probers shared a machine with a reflector and 2,000 endpoints, and only they are known to have lost
requests. Each route is a burst of 2,000 packets there, and the tunnel's queue holds 2,000. With the probers apart, only the
reflectors' machines dropped packets at that queue. The 38 were all on one path, in a stall of 0.2 s that the probe saw too.

The median silence is worse than the full rack's 11.6 ms, though the median pause is about the same, 7.8 ms against 7.4. It is the
longest gap in a whole move, and the control's median was 9 to 10 ms. We did not find out where the rest goes.

## Who caps a rack's uplink

Forty machines share the uplink, and its traffic must not be funnelled through one of them. Equal fixed shares would be a
different network: a VM that needs 290 Mb/s could never move. We built the other two ways, and ran each on 3 + 3 hosts behind
400 Mb/s:

| | the machines' network caps it (f72fa7e) | the lab does (3cd3052) |
| --- | --- | --- |
| Requests lost | 675 | 0 |
| Longest pause | 22.5 ms, and one move aborted for want of a shorter | 10.6 ms |
| Time over the wire bound | 1.27 | 1.19 |
| The judge's check of the link | failed: 456 Mb/s for 270 ms | held |
| Clocks known to within | 76 ms | 1.9 ms |

The machines' cap is one queue with no priorities, so tenants, last pages and the lab's own calls all stood behind bulk.
That is also a finding about Ferry: Ferry filled a link completely, and **on switches that ignore DSCP that cost tenants
packets**. Moves have since learned to [back off](plain-switches.md).

Now each machine shapes its own piece of the uplink, and part 0 sets one ceiling for hot pages and one for bulk, 20 times
a second, from the pieces' counters. Over spans of 5 to 9 s early in the full rack's drain, the uplink of 5,320 Mb/s
carried from 5,208 to 5,340.

## Clocks

The first version gave each machine one offset for the whole run. In the full rack, one clock drifted by 37 ms against part
0's, five times a pause, so an overlap of two copies could have hidden in the error. The judge now follows the measurements,
one every 5 s, and knew the clocks to within 5.0 ms there, and 1 to 2 ms in small runs. A shorter overlap would not show in
the VMs' records of when they ran, but would fail the clients' check that no write is lost.

## Faults

Clocks were set from 5 minutes behind to 7 ahead. `scenarios/separate-faults.yaml` crashes a destination and the store's
leader, cuts the source rack from the store, cuts a destination one way, freezes a source with its VMs and wipes a
reflector, each in the middle of a handover. In every run below, promises 1 to 3 and sequence order held, and the drain finished.

| Run | drain; wire bound 43 s | what else it showed |
| --- | --- | --- |
| That file, 6 machines | 89 s | A rebooted host never connected its clients again: 173,233 requests lost. The controller now does (f72fa7e) |
| That file, 10 machines, one store disk at 50 IOPS | 91 s | Once that member led, every commit took over 30 ms, and moves were paused and taken back for 25 s |
| That file, 8 machines, the direct handover (ddbc11f) | 74 s | Every loss was excused |
| Done to 10 machines from outside: a partition from the store, a one-way cut, a paused source, a paused destination | 60 s | The judge knows nothing of these, so it excused no silence or loss |

Each of these runs of the file also broke `silence` with gaps of about 260 ms in VMs that were not paused. In the two runs where we
looked, the same VMs answered other clients meanwhile.

## Real power cuts

The lab's `crash` keeps writes that were never synced, and a part cannot outlive a real power cut. So we installed Ferry as
[the guide](../docs/install.md) says, without systemd, on ten machines: three hosts in each of two racks, three for the
control plane, and a gateway. A cut killed every process without closing its connections, and dropped unsynced writes; the
kernel stayed up, so we cleared the forwarding state by hand. Clocks were from 5 minutes behind to 7 ahead, and the two
controllers' were those two. A throwaway client added one to each VM's counter 100 times a second, and checked that no answer
repeated or went back.

| Drain, from c613ba5 | faults while it ran | took; estimate | confirmed writes |
| --- | --- | --- | --- |
| 90 VMs | power of a destination; power of the store's leader with the leading controller; the source rack cut from the control plane for 12 s; a one-way cut; a source and a destination paused for 6 s; two store disks at 20 IOPS | 3 min 19 s; 3 min 11 s | 2,149,998, none lost |
| 85 VMs | those of the next row, and a host's disk at 10 IOPS | 2 min 38 s; 2 min 57 s | not checked: the client wrongly took the counters to start at 0 |
| 75 VMs | power of the leading controller; a reflector and store member replaced by an empty machine; power of a destination; power of the whole control plane | 2 min 17 s; 2 min 32 s | 908,604, none lost |

Every drain finished. In 250 handovers the witnesses show no overlap, by clocks measured once afterwards, and no agent
reported a memory that differed. The 5, 10 and 17 VMs that were already running on a destination died with it, as any VM does
with its host; each one on its way there moved later. The faults were timed by the clock, so they struck copies and probably
no handover; those are struck in the runs above. The drains beat their estimates because the network carried 700 Mb/s where
Ferry was told 560.

- **A dead VM blocked every power-off check, for good.** After a power cut the store begins a new incarnation, and reflectors
  spread only routes that a host has confirmed since. No host confirms a dead VM, and the controller waited for its
  route. It no longer does (a62b9dd, in the controllers for the third drain), and a test plays the story.
- **A failover shifted a job's deadline** by the difference between the controllers' clocks. Leaders now hand a clock on in their
  heartbeats, and jobs are stored by it (b9b204e). Storing the time left would have been simpler, but forgets the time
  without a leader even where clocks agree. Drains with 8 minutes to run survived jumps of 12, each way.
- With both controllers restarted at once, the new leader had seen no heartbeat arrive, and its history was 12 minutes out.
  The clock now never runs backwards (fa22ab9, tested only as a unit). If such a leader's own clock is ahead, it cannot tell
  that from an outage, and the job loses the difference.

Earlier, three bare store members lost power in turn and then together. Of 10,184 confirmed writes none was lost, and
service stopped for 0.5 s when the leader went.

## The soak, on idle machines

With the direct handover (ddbc11f), eight machines played 5,828 moves under 730 faults from seeds 8000 on. Two rounds, 8043
and 8062, failed `never_lost`, and both times the judge was wrong. The lab takes 10 to 25 ms to stop a machine that it has
cut off. A gate opened in that time, the copy died with its host, and the judge looked only for power cuts that began after
the copy's last start. It now counts one that is still taking effect. Both records pass, and the case is one of its tests.
