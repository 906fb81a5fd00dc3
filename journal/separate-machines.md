# A full rack, on separate machines

**The problem.** One machine holds a tenth of a rack, and shares one clock, one kernel and one memory. The claim is 1,200 VMs.

The machines were Firecracker guests with 4 or 8 vCPUs and 4 GiB for each, on Linux 6.18, about 1 ms apart. Their network
is a tunnel that runs on their own cores, and their processors differ by up to a factor of two. So links ran at
`--scale 0.04`, 400 Mb/s a host. Every figure is from one run.

## The full rack

`ferry lab run scenarios/full-rack.yaml --scale 0.04 --part I --peers …` on 106 machines: one for each of the 80 hosts, and
26 for the store, controllers, reflectors, probers and 3,920 other endpoints. Commit 23c1ebe, seed 2089433231. **That commit
still had the ledger's commit inside the pause.** The fleet was ready in 49 s.

| | bar | seen |
| --- | --- | --- |
| VMs moved | 1,200 | 1,200, in 1,227 attempts |
| Time | under 20 min, and 1.3 × the wire bound | 12 min 10 s, 1.08 ×; the estimate was 12 min 0 s |
| Promises 1 to 3, and sequence order | held | held |
| Convergence at 4,000 endpoints | under 500 ms | p50 55, p99 337, worst 398 ms |
| Requests lost | none to a move | 0 of 137,826,583, none duplicated, also once the rack was dark |
| Pause, by the VMs' own witnesses | | p50 7.4, p99 14.7, worst 19.9 ms |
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

Seven of them contain a pause. Two things that the machines do without Ferry account for gaps of this kind, though not for
the longest:

- Plain UDP probes between ten of them, beside plain TCP at 400 Mb/s, saw 8 gaps of 55 to 173 ms in 75 s, each on one path.
- Freeing 2 GiB stalls a guest for up to 56 ms, four times, 2 s apart, as it hands the pages back to its host. A source
  frees a copy after every move.

The longest gaps are close to multiples of 500 ms and recur on a few hosts. In those that we looked at, the machine was
mostly idle and reported no stolen time, and some VMs there also stopped writing, which is the slowdown that was missed. That
looks like one vCPU that is not woken. **We did not establish the cause, and it may be partly Ferry's** (see below). The 27 aborts were all of moves that found their path slow, silent or broken, and each VM moved later.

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

## Is it the real-time priority?

Keepers, stand-ins and the lab's clients run as `SCHED_RR`. We played `separate-faults.yaml` on five fleets of eight
machines, alternating with a build that has no real-time threads.

| | `SCHED_RR` | without |
| --- | --- | --- |
| First fleet, 2 runs each, ordinary priority instead; seen by tenants' clients only: longest stall of each run | 1,024, 495 ms | 72, under 60 ms |
| Four fleets, 8 runs each, nice -20 instead: runs with an unexcused gap over 250 ms, the control's included | 3 (272, 500, 1,010 ms) | 1 (616 ms) |
| Of those 8, runs that passed every promise | 4 | 6 |
| Their median pause | 9.1 to 11.9 ms | 8.7 to 10.6 ms |

Five runs in ten against one in ten points at it, and is too few to prove it. Long gaps also happen without. We did not
measure what giving it up costs on one busy machine, where it was introduced, so it stands for now. This is the first
thing to settle, on real hardware.

## Who caps a rack's uplink

Forty machines share it, and it may not be funnelled through one. Equal fixed shares would be a different network: a VM
that needs 290 Mb/s could never move. We built the other two ways, and ran each on 3 + 3 hosts behind 400 Mb/s:

| | the machines' network caps it (f72fa7e) | the lab does (3cd3052) |
| --- | --- | --- |
| Requests lost | 675 | 0 |
| Longest pause | 22.5 ms, and one move aborted for want of a shorter | 10.6 ms |
| Time over the wire bound | 1.27 | 1.19 |
| The judge's check of the link | failed: 456 Mb/s for 270 ms | held |
| Clocks known to within | 76 ms | 1.9 ms |

The machines' cap is one queue with no priorities, so tenants, last pages and the lab's own calls all stood behind bulk.
That is also a finding about Ferry: it books a link to the full, and **on switches that ignore DSCP it will cost tenants
packets**. There, give drains a bandwidth cap below the uplink's rate.

Now each machine shapes its own piece of the uplink, and part 0 sets one ceiling for hot pages and one for bulk, 20 times
a second, from the pieces' counters. Over spans of 5 to 9 s early in the full rack's drain, the uplink of 5,320 Mb/s
carried from 5,208 to 5,340.

## Clocks

The first version gave each machine one offset for the whole run. In the full rack, one clock drifted by 37 ms against
part 0's, five times a pause, so an overlap of two copies could have hidden in the error. The judge now follows the
measurements, one every 5 s, and knew the clocks to within 5.0 ms there, and 1 to 2 ms in small runs. A shorter overlap
would escape the witnesses, though not the clients' check that no write is lost.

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

The lab's `crash` keeps writes that were never synced, and a part cannot outlive a real power cut. So we cut the power of
three bare store members, dropping such writes: each in turn, and then all three. Of 10,184 confirmed writes none was lost.
Service stopped for 0.5 s when the leader went.

## The soak, on idle machines

With the direct handover (ddbc11f), eight machines played 5,828 moves under 730 faults from seeds 8000 on. Two rounds, 8043
and 8062, failed `never_lost`, and both times the judge was wrong. The lab takes 10 to 25 ms to stop a machine that it has
cut off. A gate opened in that time, the copy died with its host, and the judge looked only for power cuts that began after
the copy's last start. It now counts one that is still taking effect. Both records pass, and the case is one of its tests.
