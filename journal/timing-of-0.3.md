# Timing release 0.3

[The results](../docs/results.md) have three alternating runs of 12c6f166 and 0.2.0. This entry has the other runs, and says where each missed target is explained.

## An earlier series

9f962ade has the same engine, and also alternated three times with 0.2.0, on a quiet machine. A mistake in our script lost most of 0.2.0's figures, so the series was repeated.

| Scenario | | 9f962ade | 0.2.0 |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio | 1.39, 1.40, 1.48 | 1.24, 1.31, 1.26 |
| | Silence p99, ms; worst route | 11.5, 10.2, 13.8; 92, 90, 99 | |
| `fast-links` | Wire ratio | 1.33, 1.28, 1.25 | |
| `real-sizes` | Worst silence, ms | 17, 9, 14 | |
| `strict-slowdown` | Worst slowdown | 0.13, 0.11, **0.24, 0.20**, 0.05, 0.02, 0.08, 0.10, 0.05 | |

The bold runs failed, as two of the three in the results did. Each time it was a `report` VM, which writes in bursts. Pages that are already protected fault whenever a burst comes, [before resting can help](tracking-faults.md#what-is-open), which is the likely cause.

`real-sizes` takes about 0.5 s longer than under 0.2.0. We did not look for the cause, nor for that of its one silence of 33 ms.
`prepared-slice` took 10.5 to 11.9 s, against estimates of 7.1 to 7.2.

In the benchmark of silence, a time limit ended the second run with eight vCPUs in its last move, which was virsh's. That run's medians are from its lines of progress. Twelve moves of each contender are fewer than the thirty that the targets ask for. Linux guests were not run.

## The missed targets

| Target | Measured | The roofline, the attempts and what stands in the way |
| --- | --- | --- |
| A domain's silence, 0.6 of virsh's | 1.0 to 1.4 | [QEMU's and libvirt's own steps are 0.5 to 0.6](domain-pause.md#the-roofline), and [a fresh lab's first move](domain-pause.md#a-fresh-labs-first-move) is slower. |
| `rack-slice`: 1.2, and a p99 of 10 ms | 1.37 to 1.48; 10.2 to 14.6 | [The agent's weight, on a machine that is four fifths busy](giving-way.md). Its bytes alone take [1.06](whole-drains.md#what-stands-in-the-way). |
| `fast-links`, 1.15, and `prepared-slice`, 0.22 | 1.25 to 1.33; 0.38 to 0.43 | [The start, and the hot passes](whole-drains.md#what-stands-in-the-way) |
| `real-sizes`, 8 ms; 64 GiB, 1.5 times 1 GiB | 9 to 33; 2.3, on an earlier build | [The last scan](large-guests.md#the-scan) |
| `strict-slowdown`, ten of ten; a writer loses 15% | 8 of 12; 25%, on an earlier build | [The faults of tracking](tracking-faults.md) |
| `cached-rack`, 0.22; a tenant's reads, 1.2 | 0.27; 1.6 to 1.9 | [The uplinks allow 0.213, and pages alone give 1.47](booking-the-storage.md) |
