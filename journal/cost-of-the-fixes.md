# What the fixes since 8d6a4501 cost

**Result.** No drain is slower by more than the runs differ. `rack-slice`'s worst silence was longer in all three runs, and why is not known.

**Method.** `ferry lab run scenarios/NAME.yaml --judge safety`, on 32 vCPUs that ran nothing else. The two versions alternated, 8d6a4501 first. The figures are in [the results](../docs/results.md#against-8d6a4501).
`rack-slice` and `local-disks` timed 4f24fca4, and `prepared-slice` 7c18056a. Later fixes have not been timed. Each bug's entry says what its own fix costs.

**The runs that went wrong.**

- In the first run of `prepared-slice`, each version's vCPUs waited for their host for 630 to 700 s in all, against 20 to 70 s in the other runs. Both drains missed their deadlines, and Ferry rightly refused to call the rack safe.
- In the second, 8d6a4501 left a VM that was not paused silent for 67 ms, and slowed two beyond their policy. In the third, this version slowed one by 5% where its policy allows nothing.
- `local-disks` broke its emulated guests' `max_silence` in every run of both versions.
