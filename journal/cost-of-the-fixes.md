# What the fixes since 8d6a4501 cost

**Result.** No drain is slower by more than the runs differ, and the median silence is the same. The worst silence of a drain was longer in 10 of the 12 pairs of runs that recorded it, by up to 18 ms for stand-ins and 30 ms for emulated domains. Why is not known.

**Method.** `ferry lab run scenarios/NAME.yaml --judge safety`, on 32 vCPUs that ran nothing else. The two versions alternated, 8d6a4501 first. Each bug's entry says what its own fix costs.

## The latest runs

Their figures are in [the results](results-before-0.3.md#against-8d6a4501). `rack-slice` timed 31e32474, and the other two eb440d4e. Later fixes have not been timed.

Both versions missed `rack-slice`'s limit of 100 ms on routes, and `prepared-slice`'s on the wire ratio. One run of this version missed `prepared-slice`'s limit of 20 ms on the p99 of silence, with 24 ms.

## Earlier runs

`rack-slice` and `local-disks` timed 4f24fca4, and `prepared-slice` 7c18056a.

| Scenario | | Ferry | 8d6a4501 |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio | 1.20, 1.24, 1.25 | 1.25, 1.21, 1.22 |
| | Median silence, ms | 6.0, 6.1, 5.6 | 6.9, 6.2, 5.8 |
| | Worst silence, ms | 27, 21, 15 | 13, 11, 10 |
| | Worst route, ms | 106, 110, 145 | 159, 161, 130 |
| `prepared-slice` | Wire ratio | unfinished, 0.40, 0.39 | unfinished, 0.47, 0.39 |
| | p99 of silence, ms | 50, 14, 12 | 44, 22, 16 |
| `local-disks` | Seconds to drain | 9.8, 10.0, 10.0 | 10.3, 10.2, 9.9 |

- In the first run of `prepared-slice`, each version's vCPUs waited for their host for 630 to 700 s in all, against 20 to 70 s in the other runs. Both drains missed their deadlines, and Ferry rightly refused to call the rack safe.
- In the second, 8d6a4501 left a VM that was not paused silent for 67 ms, and slowed two beyond their policy. In the third, this version slowed one by 5% where its policy allows nothing.
- `local-disks` broke its emulated guests' `max_silence` in every run of both versions.
