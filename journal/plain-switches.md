# Plain switches

**Decision.** Each channel sizes its send buffer by its own round trip: wide while no queue stands on its path, and just enough
for its share once the queue is a millisecond long. Behind switches with one queue, that took tenants' worst round trips during
a drain to about a third, and on a quiet machine it cost no time, with or without priorities.

## The problem

The schedule overbooks links by a quarter, and CUBIC fills whatever buffer it is given. Each move's send buffers held about 3 ms
of its whole path, however small its share, and at least 512 KiB. So the queue at a shared uplink grew with the number of moves.
With priorities only the first pass waits in that queue. Without them, tenants do, and so does every message of every pause.

## The designs

All five are in commit e31e117, where `FERRY_QUEUE_DESIGN` chooses one.

- **None**: the buffers as they were.
- **No overbooking**: the controller grants no more than a link's rate. This is the most that it could do with reports of delay.
- **BBR** for the first pass.
- **By share**: a fixed window of a round trip and a millisecond at the granted rate. That bounds the bytes in flight on a link,
  with no measurement.
- **By delay**: the same window when the queue is a millisecond long, wider when it is shorter, and narrower when it is longer.

These are single runs on a very busy machine, at rates low enough for the links to set the pace. Each cell gives the time over
the wire bound, the median silence, and the tenants' round trip at the median and at p99, in ms. No run lost a packet, because
the lab's queues are deep.

| | 12 sources of 1 Gb/s behind 4 Gb/s | The same, with priorities | 4 sources of 10 Gb/s behind 2 Gb/s, a third of it tenants' |
| --- | --- | --- | --- |
| None | 1.19; 8.2; 0.7 / 7.0 | 1.19; 5.2; 0.2 / 0.8 | 1.48; 8.4; 4.6 / 9.6 |
| No overbooking | 1.18; 3.6; 0.1 / 4.1 | 1.15; 3.2; 0.1 / 0.8 | 1.51; 3.0; 0.2 / 5.5 |
| BBR | 1.17; 10.2; 4.7 / 7.3 | 1.18; 3.3; 0.2 / 0.8 | 1.45; 7.3; 4.3 / 8.9 |
| By share | 1.16; 3.7; 0.3 / 2.4 | 1.16; 3.0; 0.2 / 0.5 | 1.46; 4.4; 1.3 / 3.2 |
| **By delay** | 1.15; 3.9; 0.6 / 2.4 | 1.18; 3.1; 0.2 / 0.5 | 1.44; 3.5; 1.1 / 2.6 |

Without overbooking the queue is usually empty, but nothing bounds it when the controller's idea of a link is wrong, so the
tail is twice as long. The two windows are about equal here. The one by delay was chosen because it keeps the deep buffer that a
busy sender needs whenever there is no queue (1,210 MB/s against 1,135), and gives way further when tenants take more.

## At full rate

These ran on a 32-vCPU EPYC VM with no other work, before and after the change (2c216a3, a87369c). The drain is 17 VMs and 5.6 GiB from
four hosts of 10 Gb/s behind 13 Gb/s, twice each. Times are in ms.

| | Times the wire bound | Silence, p50 | Silence, worst | Tenants' round trip, p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| One queue, before | 1.20, 1.21 | 6.1, 6.2 | 13.6, 11.9 | 2.0, 2.2 | 5.3, 6.2 |
| after | 1.21, 1.20 | 4.2, 3.8 | 18.4, 7.0 | 0.4, 0.4 | 1.5, 1.5 |
| Priorities, before | 1.21, 1.21 | 3.8, 3.9 | 5.3, 6.2 | 0.2, 0.2 | 0.7, 0.7 |
| after | 1.19, 1.21 | 4.0, 3.9 | 6.0, 4.7 | 0.2, 0.2 | 0.7, 0.9 |

[plain-switches](../scenarios/plain-switches.yaml) itself ran once each, and **has not yet been seen to meet its limits**. It took 2.42 times its bound
before and 1.45 after, with a silence p99 of 25 and 21 ms, and lost no packet. Neither run proves much: the machine's own host was overloaded, and
its vCPUs waited for 345 s and 110 s. In that state `rack-slice`, which is the same drain with priorities, took 1.3 to 1.6 times its bound before this change.

A machine that is short of cores lengthens round trips too, so we also ran a drain of 3.5 GiB with priorities at a load of 110 to 180 on 32
vCPUs, ten times with the rule and ten without, alternately. The medians were 1.31 and 1.29 times the bound, and the ranges 1.27 to 2.17
and 1.27 to 1.53. A cost of a few percent on such a machine is not ruled out.

## Wrong guesses

- *The source must tell the two kinds of switch apart*, since priorities make the first pass's round trip long on purpose. It need
  not. A window closes only while a queue stands, and a link with a queue is busy. The rule has no memory, so the window opens
  again as soon as TCP sees a shorter round trip. No probe and no message were added.
- *Jitter can be told from a queue by the round trip's deviation.* We took twice TCP's mean deviation off the delay. But a queue
  that swings has a large deviation too, so the window hardly closed: p99 was 5.9 and 6.4 ms in the first column, and 8.3 and 8.9
  in the last.
- *A channel should always keep a quarter of its share*, in case the delay is not its own (2786ecc). But shares can be far more
  than four times too large. When a fault slowed an uplink from 13 Gb/s to 2, tenants' median round trip was 14.1 and 15.6 ms with
  that floor, and 3.0 and 2.3 without it, in alternating runs.

## What is left

- A network whose round trip varies by several milliseconds with no queue, or whose queue the tenants' own TCP keeps full, slows
  a drain, because moves take any delay for a queue and give way. By the rule, 2 ms of jitter on a round trip of 1 ms halves their
  rate. The lab can make neither case.
- A channel's least window is 32 KiB, so below 1 Gb/s the queue is longer than its target: at 650 Mb/s the tenants' median round
  trip fell from 7.9 ms to 2.5.
- A switch whose buffer holds less than the target drops packets before the window closes.
