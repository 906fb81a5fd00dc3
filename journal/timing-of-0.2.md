# Timing release 0.2

[The results](../docs/results.md) have the runs that alternated with 85a756e2 and with QEMU 10. This entry keeps the other runs of the same code, the failures above all.
All were on 32 vCPUs. *Waited* is how long those waited for their host's cores, in seconds, over the whole command. A quiet run waits for under 3.

| Scenario | Waited | Result |
| --- | --- | --- |
| `sixteen-writers` | 235 | **At least five moves were aborted,** because their VMs wrote as fast as the path carried. |
| | not known | **3.29 times the wire bound,** and a slowdown of 0.05 where none was allowed. We suspected a regression, and alternating runs showed none. |
| `plain-switches` | 135 | **1.39,** against 1.3, and a p99 silence of 20.9 ms. It was not repeated. |
| `prepared-slice` | 137 | The run in the results. **One VM lost 0.07 of its speed,** where none was allowed. |
| `many-small` | 42 | **A p99 silence of 21.6 ms.** |
| `make-room` | 42 | **A silence of 55 ms.** Four later runs passed, with 7 to 32 ms. |
| `small-rollout` | 235; 975 | **Silences of 67 and 352 ms.** Those that we read were of VMs that were not paused. Two later runs passed, with 42 and 22 ms. |
| `sick-fleet` | 87; 1 | Both passed. |
| `ten-racks` | 395 | The run in the results. |

## Against the baseline, 459ba98

`fast-links` alternated on a noisy machine. The baseline's wire ratios were 8.59, 3.30 and 3.15, and this release's were 1.47, 1.26 and 1.46. On a quiet one the baseline had 6.18, 2.83 and 2.99, and this
release 1.21. Its other two runs there did not start, because we had given both versions one lab directory.
