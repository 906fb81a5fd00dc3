# The fabric's pace

**Decision.** A reflector keeps about 20 ms of packets in the network, and batches whatever has to wait. It measures how many moves a
second that allows, and the controller gives VMs their turns to pause no faster.

**The problem.** In a prepared drain of a full rack, 459 moves ended within 10 s, and routes took up to 9 s to converge.
[thin-reflectors](../scenarios/thin-reflectors.yaml) shows the same on one machine. At 4f10028 its median convergence was 19 s, and a
third of the endpoints were still behind when the run ended.

There were two causes.

1. **TCP gives a reflector no congestion control.** Each of its 4,000 connections sends one packet at a time, so none of them ever slows down. The link's
   queue overflowed, packets were sent again, and sessions took the delay for a partition and reconnected, which cost still more.
2. **Nothing told the drain.** Even a perfect reflector needs 11 s for 120 routes on that link, and the memory leaves in 3.

## The reflector's window

Everything that goes to all peers now passes one window: routes, the list of hosts, and the questions of audits and confirmations.
It holds what has arrived in the last 10 ms, and 30 ms' worth more, up to 64 KiB.

The evidence is TCP's own acknowledgements, which cost nothing. The link keeps packets in order, so one acknowledgement vouches for every earlier write.
A dead or frozen endpoint therefore slows nobody. Asking each endpoint to confirm each sweep was only considered: it adds half again to the bytes.

A peer that falls further behind than the log reaches used to lose its session. It now compares its table again within the session.

The link's speed is measured from the same acknowledgements. Only bytes that had a queue behind them show the link's limit. Otherwise the reflector's own
processors set the speed, and batching makes those cheaper, so the link is believed to be up to four times as fast as what was seen.

A link that has only just slowed down still gets one window too many: 770 ms of queue at 2 Mb/s. Every endpoint's keepalive then timed out, the reflector knocked
at every door, and 500 handshakes kept the link full for good. Now only an endpoint that has a route to send is in a hurry, and a reflector with a long queue does not knock.

That was not enough. The store's updates also queued on the way *to* the reflector, ahead of the acknowledgements, and a window that heard nothing for 100 ms sent
a whole window more. It now tries only four writes. Peers are served in random order, so that a window seldom holds only dead ones.

## Who waits, and where

| Option | Verdict |
| --- | --- |
| Let fewer moves finish at once | Only considered. Leave to finish covers all of a move's hot passes, which take seconds for a real VM, so a limit that is safe for routes would idle the links. |
| The source asks a reflector before it pauses | Only considered. Two reflectors would each let a share through, and a frozen one would cost every move a timeout. It would also do nothing for spread groups. |
| **The source says when it is ready, and the controller gives it a turn** | Chosen. A turn covers only the pause. The same turns keep the VMs of a spread group from pausing at once. |

A move must still end if every controller dies. So each grant promises a turn 5 s later, and the next grant puts that off. VMs of a spread group get no such promise.

The pace must be known before the first move, or the first burst breaks the promise. A reflector that has been idle sends its peers a probe, in place of a keepalive.
The controller goes by the second slowest reflector, since every endpoint has two.

## Results

These are single runs of thin-reflectors, on 32 vCPUs that other work kept at a load of 50 to 150. [The results](earlier-results.md#one-machine) have runs on a quiet machine.

| Variant | Convergence, p50 and worst | Drain, and its estimate |
| --- | --- | --- |
| A window for each worker, and turns; speed is the sum of the workers', as they write | 314 and 576 ms | 15.0 s, 9.4 |
| The time that a sweep's tail takes to arrive counts too | 327 and 447 ms | 14.0 s, 9.6 |
| The slowest worker sets the pace | 165 and 383 ms | 17.1 s, 11.6 |
| The same, with one reflector dead | 302 and **658 ms** | 17.1 s, 13.5 |
| Standby peers no longer give way to a new route; one reflector dead | 271 and 441 ms | 19.0 s, 11.2 |
| One window for all workers, and a probe of two moves; one reflector dead | 289 and **545 ms** | 17.1 s, 16.9 |

The aim for a sweep was then lowered from 200 to 150 ms. Once only a queue counted as evidence, two runs on a quiet machine moved 8.3 VMs a second, and their worst
convergence was 478 and **667 ms**. Moves may now use three quarters of the measured speed, and three runs of 355ffb9 gave 257, 411 and 244 ms. The runs with one reflector dead have not been repeated since.

## What the window costs a fast link

`rack-slice` allows a route 100 ms, and the window brought it to that limit. These are runs on a quiet machine, with convergence in ms.

| Variant | Median | p99 | Worst |
| --- | --- | --- | --- |
| 4f10028, with no window: six runs | 47 to 53 | 70 to 93 | 76 to 99 |
| The window, and a random order of peers in each reflector: three runs | 53 to 56 | 92 to 103 | 96 to **106** |
| One shuffled order for both reflectors: one run, with a noisier host | 57 | 96 | **103** |
| The same, without the window | 51 | 74 | 83 |
| The same, and standby peers give way to a new route | 53 | 84 | **101** |
| The same, and standby peers also wait 25 ms | 50 | 98 | 100 |
| Peers in the order of their addresses | 49 | 79 | 86 |
| Shuffled blocks of 32 addresses: three runs, on a slower machine | 61 to 63 | 106 to 112 | **108 to 119** |
| The same, with 256 KiB of headroom: three runs beside those | 58 to 61 | 90 to 117 | 92 to **119** |
| Blocks, Nagle's algorithm and [a rest after every sweep](rack-maintenance.md): three runs | 62 to 63 | 127 to 142 | **132 to 157** |

We kept the blocks. The order of addresses was faster, but a part of the fleet that is cut off would then fill the window for seconds. More headroom made a thin link's queue too long.
The rest was the worst of these, and a drain of four moves a second does not need it, so a worker now rests only once it has swept for half a second longer than it has been idle.
That rule has not been run among 4,000 real agents.

## Wrong guesses

- *Standby peers should give way to a new route.* That rule, and a wait for an assumed 10 Gb/s link, were made for the burst on a fast network. With one reflector dead, half
  the endpoints have nothing but their standby, and the rule made them late. Both are deleted: a sweep now sends every peer the newest routes, so two reflectors serve each endpoint in alternation.
- *Each worker can keep its own window.* At 2 Mb/s a worker waited over 100 ms behind the others' packets, took its peers for dead, and sent more. Routes then never
  arrived at all. With one window, any acknowledgement shows that the link is alive, and the estimate came within 2%.
- *Whatever slows a sweep is the link.* On eight overloaded cores a sweep took 300 ms for want of processors, and the pace fell to four moves a second, although a sweep costs
  as much for one route as for a hundred.
- *One probe measures the link.* A shaper lets the first 128 KiB through at once, which made 50 Mb/s look like 60.

## What is left

Downloads of whole tables now pass the window too, and take a quarter of the link while a sweep waits. Before that, a rack that rebooted in mid-drain on eight overloaded cores
made convergence reach 605 ms; that run has not been repeated. The window does not see [a queue on only some of the ways back](rack-maintenance.md#acknowledgements-queued-for-20-seconds).
A shaper's first burst hides a link of 2 Mb/s from the probe, so the estimate does not allow for such a link.
