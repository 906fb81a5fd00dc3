# Preparing a drain

A preparation is a job of its own, whose moves are ordinary open moves that may not finish. A later drain takes those moves over, is
planned from what their copies lack, and lets the heaviest writers go last.

## The problem

Drains took 1.1 times their wire bound, and 28 of the 45 racks in [the capacity table](../docs/capacity.md) still could not drain in twenty
minutes. Only the moves have to happen inside the window, so the memory can cross the links earlier. This entry covers the controller's
side. [Refreshing](refreshing.md) covers the hosts.

## The shape

Only the last option in each group was built. The others were rejected by reasoning.

| Question | Option | Why, or why not |
| --- | --- | --- |
| What is a prepared copy? | A new kind of record in the ledger | Every rule about which copy may run would need a second case, and so would the store's checks and the judge. |
| | An open move that may not finish | The handover, permits and recovery do not change, and a new leader finds the copies as it finds any move. The price is that a VM's record cannot change while its move is open, so a new policy costs a new copy. |
| What is a preparation? | A drain that is paused before its handovers | It would cordon for hours, and a drain of one host or a move of one VM could not use its copies. |
| | A job that every later job overtakes | Taking over is one rule for drains, moves and later preparations. The job has to answer before it ends, which no job did before. |
| How is a prepared move scheduled? | As a move that has finished its first pass | All 120 would count as copies in flight, and block every other move to their destinations. |
| | As a move that is staged, and whose first pass is what its copy lacks | The schedule and the simulator work as they are. |
| Is there a cap by default? | The least rate that meets the deadline | With the default deadline, a small rack would take hours for no reason. |
| | Nine tenths of what tenants and other jobs leave, and a tenth for refreshing | `--bandwidth` sets a lower one. |

## What the spoiling scenarios showed

These ran on a machine that was loaded by other work, so only the bytes and the large differences mean anything.

| Scenario | The drain sent | Drain over its wire bound | Found |
| --- | --- | --- | --- |
| [prepared-drift](../scenarios/prepared-drift.yaml) | 601 MiB of 1,600 | 0.43 | The forecast made before any copy existed was twice too high. |
| [prepared-full](../scenarios/prepared-full.yaml) | 11 MiB of 512 | 0.18 | Nothing. Three copies were evicted for urgent jobs, and made again. |
| [prepared-two-racks](../scenarios/prepared-two-racks.yaml) | 49 MiB of 1,408 | 0.16 and 0.19 | Nothing. No VM moved twice. |
| [prepared-faults](../scenarios/prepared-faults.yaml) | 219 MiB of 768 | 2.35 | A dead destination went unnoticed until the drain. |
| [prepared-churn](../scenarios/prepared-churn.yaml) | 10 MiB of 512 | 0.17 | Nothing. |

- **A dead destination.** A source with nothing to send bears a minute of silence, so that a stall does not cost hours of copying. The
  drain then found out the slow way, and took 7.6 s for an estimate of 0.35. The controller polls every host anyway, so it now makes the copy
  again. Its first patience was a flat 5 s, which would throw away a large copy for a short stall. It is now the time to copy the VM again.
- **A cut between source and destination**, which the controller cannot see, left two moves waiting for the drain's whole 40 s. I had exempted
  prepared moves from the test for crawling, because refreshing is slow by design. They are now tested once they may finish, and the source
  stops being patient then. The same drain takes 4.3 s.
- **A destination at a hundredth of its rate** made a drain take 10.0 s, and still 8.5 s after that change. A few megabytes fit in the
  sockets' buffers, so most such moves never look slow. This is not fixed.
- **A store that is wiped or rewound** aborts every open move, and may lose the job itself. The drain was then right, and copied everything.

The soak, with half of its drains prepared, made 2,672 moves under 338 faults, and no round failed.

## The order of the drain

The first full runs of [prepared-slice](../scenarios/prepared-slice.yaml) missed the bar of 0.3. On a 32-core machine that ran nothing else,
commit 3de7b40 took 0.43 and 0.41 of the wire bound, and a third run reached its deadline. The drains sent 9.3 to 9.5 GiB for a forecast of 4.8.
In each, a VM that writes 900 MB/s lost half of its write speed, where 0.3 is allowed.

I had expected the 116 small moves to be the difficulty. They were not: four heavy writers sent about 1.3 GiB each, for a forecast of 0.3.
The schedule starts such moves first, which is right for an unprepared drain. But the lab probes a VM every millisecond for as long as
its move is open. With 120 moves open, probing took about 11 cores, and the copy ran no faster than the VM wrote.

A heavy writer's copy is already as stale as it can be, while every other copy grows staler as it waits. So heavy writers now go last, when
they have their path and their host's processors to themselves. In a smaller copy of the scenario, on a loaded machine:

| The heavy writers go | Each sent in the drain | Each took |
| --- | --- | --- |
| first (two runs) | 446 to 2,039 MiB | 0.7 to 3.8 s |
| last (one run) | 406 to 421 MiB | 0.41 to 0.43 s |

I considered throttling them sooner, and did not try it, since the VMs were already losing more speed than their policy allows.

One more cause showed in the same traces. A small move sent 17 MiB for a forecast of 11, so its profile was taken to be wrong, and it took the
uplink from a writer in mid-convergence. Forecasts for prepared moves are too small for that test, which now allows an eighth of the VM's memory.

## Where prepared-slice stands

These are three runs of the whole scenario at 2ab9eaa, on a 32-core machine that ran nothing else. Its host was busy during the first.

| Preparation | Drain | Over the wire bound | Sent in all, over the memory | Packets lost | Silence at p99 (the control's) | Worst slowdown of a heavy writer |
| --- | --- | --- | --- | --- | --- | --- |
| 40.6 s | 7.5 s | 0.270 | 1.21 | 0 | 19.0 ms (10.3) | 0.48 |
| 36.1 s | 7.7 s | 0.279 | 1.21 | 0 | 16.1 ms (3.9) | 0.44 |
| 34.1 s | 7.4 s | 0.268 | 1.20 | 0 | 15.3 ms (5.0) | 0.51 |

The drain meets the bar of 0.3, and misses the goal of 0.15. Its estimate was 4.2 s. **All three runs fail the scenario**, because the heavy writers may
lose only 0.3 of their speed. In the third run, two VMs that may lose 0.2 lost 0.26 and 0.35.

The heavy writers now lose that speed in the drain's first seconds, while they wait for their turn, and several lose it in the same second. That points to a
shortage of processors, and not to the throttle: sixteen hosts share one machine, on which 116 moves finish within about three seconds and each has its whole
memory checked. This cause is inferred, and was not measured. A smaller copy of the scenario, most of whose memory is zero, kept every policy.

On that copy, letting fewer prepared moves run at once took 4.9 s instead of 4.6, with a silence of 9.8 ms at p99 instead of 15.5, in one run each. That says
nothing about the slowdown, so the change was not kept. The next thing to try is a lower priority, or a bound on the rate, for the check after the handover.

These figures hold for a short wait only. [After 25 minutes](refreshing.md), VMs like these have their whole working sets dirty.

## The forecast before any copy exists

The first model resent everything that a VM writes, once in each period that a tenth of the links allows. It forecast 16.2 GiB for a drain that
sent 3.7. Refreshing does not resend hot pages at all, and a copy cannot lack more than was written since it was made. With both corrections,
the forecast for prepared-slice was 7.9 to 8.4 GiB, when the hosts then counted 4.7 to 4.9. It stays high, because a quarter of a second of
profile cannot show where a working set ends, and so the command says "up to".
