# One throttle for every VM

The governor no longer knows the kind of VM. It stalls a VM for more than its policy's share only on evidence from a long pass, which holds for any pattern of writes. That rule has since been removed ([bug 59](bugs/bug-59-throttle-past-policy.md)).

**The problem.** A guest with spare CPU makes up for stalls, so it may be stalled for longer while it is seen to write fast enough. That rule broke
`max_slowdown` for skewed writers ([the stop rule](stop-rule.md#the-throttle)), and was then switched off for stand-ins only. So no benchmark ran the code that
real guests got, and nothing showed that it was still wrong.

**How we knew.** A test now plays a VM of 32,768 single pages against the copy's sweep, with a profile sampled as an agent samples it. It sees the writes that a
governor cannot. We ran 1,440 cases: four patterns, two rates, three amounts of spare CPU and three policies, with 20 seeds each.

| Option | Cases past their policy | |
| --- | --- | --- |
| The rule that real guests had | 58 of 1,440 | The worst lost 0.82 of its writes where 0.5 was allowed, and 0.63 where 0.2 was. |
| Never stall past the share | None, by construction | Tried earlier (a7a622f): a Linux guest that had moved in 4 s was given up eight times. |
| Lift the throttle now and then, and compare | Not built | The free moments slow the copy, and a small hot set would fool the comparison. |
| Compare the hypervisor's CPU time | Not built | A write to a protected page costs 0.6 µs more, so CPU time also depends on how many pages are clean. |
| **Trust only long passes** | 0 of 1,440 | Chosen. 200 of 200 VMs that outrun their path converged, half of them with ten times the CPU that they need. |

**Why it is safe.** The governor sees only distinct pages. Their number grows ever more slowly with the number of writes, whatever the pattern. So once a pass dirties
as many pages as the profile saw in 64 ms, the rate of dirtying over the profile's rate is a lower bound on the VM's speed. A short pass proves nothing. But a VM's
speed depends on its share of time and not on the pass, so the share that a long pass allowed can be kept to the end.

Two more conditions cover the profile itself. The VM's full speed is taken to be a third above the fastest point of its curve. And if the forecast planned no
throttle, the VM has sped up since it was measured, and is never stalled past its share.

**The wrong guess** was that the cure lay in telling even writers from skewed ones. Even writers were slowed too far as well: by 0.30 where 0.2 was allowed, from
the noise in the profile alone.

**In the lab.** These are alternating runs of 24f3bf8 and a5ed1cc, on a machine with a load of 28 to 130 from other work. Other changes lie between those commits too.

| | Before | After |
| --- | --- | --- |
| A Linux guest at 170 MB/s on 1 Gb/s, with a `max_slowdown` of 0.7 | One run aborted eight times, at a share of 0.63. The other had not ended after 100 s. | 8 moves of 8 committed, at shares of 0.80 to 0.90. The guest lost at most 0.45. |
| `faster-than-the-link`: times the wire bound | 2.38, 2.46, 2.52 | 2.45, 2.59, 2.09 |
| `faster-than-the-link`: slowdown, of 0.7 allowed | 0.59, 0.56, 0.57 | 0.53, 0.52, 0.62 |
| `sixteen-writers`, which is never throttled: times the wire bound | 2.74, 2.07, 2.72 | 3.01, 2.17, 4.19 |

In the first and last runs of `sixteen-writers`, on both commits, the VMs were short of CPU and missed their `max_slowdown` of 0. That row needs a quiet machine.

**What it costs.** The margin leaves a VM that catches up a third more speed than its policy asks. So its move aborts if that is more than the path carries.
By calculation, the default policy of 0.9 reaches a VM that writes up to nearly four times as fast as its path, and 0.7 twice as fast. Under about 0.3, a VM is
never stalled past its share.

A stand-in still gives up the writes that fall due in a stall. That is its workload, a guest with no CPU to spare, and the mover knows nothing of it.
