# The reflector's window subtracts the base round trip

**Problem.** The window took every slow acknowledgement for a queue on the reflector's own link. With 250 ms on every host's way back, it sent one small window in each round trip,
and measured a fast link as a thin one ([bug 56](bugs/bug-56-late-routes.md)). Hosts that are merely far away or busy lowered the pace of handovers in the same way.

**Design.** Only a write that enters an empty window can raise the base, since no write of ours is ahead of it. Any write can lower it. The measure is the last look at which the write had
*not* arrived, so a stall of the reflector does not count. A write counts as queued only beyond the base, and the window holds one round trip of data on top of its queue.

The tries were judged on a simulated link: five sweeps of 1,000 bytes to 4,000 peers, with 100 ms on the way back (`TestASlowWayBackNeitherFloodsAThinLinkNorLeavesItIdle`).

| Try | Result |
| --- | --- |
| Widen the window by the speed times the base | The added part went out at once, and the queue on a link of 20 Mb/s passed 100 ms. |
| Also pace the added part by the latest arrivals | The few writes left from the last sweep passed for the link's speed. A link of 200 Mb/s was idle for up to 1 s a sweep, and was measured at 57 to 99. |
| **Pace by the measured speed, and widen by the best arrivals of this run and the last** | Links of 20, 50 and 200 Mb/s were idle for under 10 ms a sweep after the first, with queues under 100 ms. |

The two slower links are measured within 10%. The fastest read up to 19% too high, because paced writes leave little queue to measure by. Moves use only 75% of the measured speed, so the
test asks that this share fits the link. Its first draft asked for 10%.

With 250 ms on every way back, a route now keeps the promise once the window has seen one sweep (`TestASweepDoesNotWaitWhileEveryWayBackIsSlow`).

**Marks.** Route sessions, their datagrams and the calls between daemons carry DSCP CS6. The lab's switches queue that with unmarked packets, so the lab shows no gain from it.

**The dry run** warns when the measured pace is under two moves a second, since one route may then need over 500 ms.
