# Earlier runs: the baseline, overloaded machines and slices of a rack

[The results](../docs/results.md) show only where Ferry stands now. This entry keeps the runs that led there, the bad ones
included, so that no run is left out.

The machines are the two that [the earlier results](earlier-results.md#how-it-was-measured) describe, *EPYC* and *Xeon*. Silences are in milliseconds, *the control* is a VM that did
not move, and the *wire ratio* is a drain's time divided by its wire bound. Figures in **bold** miss their target.

## The baseline against 202095b

[The baseline](baseline.md) is commit 459ba98. On EPYC, its runs of `rack-slice` alternated with five rounds of every public
scenario at 202095b. Its runs of the other scenarios are from an earlier sitting.

The baseline also has the older lab, whose network cost more CPU time and whose guest and prober stalled more often. Part of the gain in
silence is therefore the lab's, and not Ferry's. [The bottlenecks](bottlenecks.md) separates the steps.

In the baseline's runs of `rack-slice`, no request was lost or duplicated. All 120 VMs moved, except in the third run, when
the machine's own host was overloaded.

| Machine | Wire ratio | Seconds; estimate | Silence p50 | p99 | worst | The control's worst | Worst convergence |
| --- | --- | --- | --- | --- | --- | --- | --- |
| EPYC | **2.49** | **69.0; 40.5** | **8.5** | **25** | 29 | 9.9 | 95 |
| | **2.11** | **58.5; 40.4** | **8.2** | **48** | **69** | 49 | 69 |
| | **84 moved** | **79.9; 40.3** | **9.9** | **62** | **62** | 46 | **293** |
| | **2.10** | **58.3; 40.3** | 7.8 | **39** | 42 | 3.5 | 63 |
| | **2.11** | **58.5; 40.5** | 7.9 | **22** | 41 | 52 | 72 |

```mermaid
xychart-beta
    title "rack-slice on EPYC, the median of five runs"
    x-axis ["p50, baseline", "p50, 202095b", "p99, baseline", "p99, 202095b"]
    y-axis "silence, ms" 0 --> 50
    bar [8.2, 3.8, 38.7, 7.8]
```

| The baseline | Wire ratio | Worst silence | The control's worst |
| --- | --- | --- | --- |
| `sixteen-writers` | **3.19, 3.44, 2.69, 2.87, 2.70** | 23, 24, 17, 20, 17 | 5.9, 6.4, 2.0, 3.5, 1.9 |
| `big-vm` | **not moved**, 1.12, 1.17, **not moved**, 1.20 | 15.0, 12.3, 11.3 | 1.9, 2.3, 2.4 |
| `faster-than-the-link` | | 12.0, 7.5, 7.7, 7.9, 7.9 | |
| `there-and-back` | | 18.6, 11.8, 14.6, 9.1, 9.0 (p50 5.9 to 7.2) | |

The baseline's lab cannot inject faults, so it has no runs of `rack-slice-faults`.

## c03ab03 against 202095b

Commit c03ab03 saves the sender CPU time. These runs alternate with 202095b on EPYC, while that machine's own host was busy
again. All 120 VMs moved, and no request was lost. "vCPUs waited" is the total time for which the machine's vCPUs were ready
to run and its host did not run them.

| | vCPUs waited, s | `rack-slice`: wire ratio | silence p50, p99, worst | the control's worst | convergence, worst | verdict | `big-vm`: wire ratio; silence |
| --- | --- | --- | --- | --- | --- | --- | --- |
| c03ab03 | 76 | **1.37** | 5.7, 13.0, 18.6 | 8.9 | **138** | **fails** | 1.07; 6.6 |
| | 26 | 1.22 | 5.5, 12.5, 14.0 | 35 | 98 | passes | 1.07; 6.5 |
| | 4 | 1.16 | 4.4, 11.9, 12.3 | 49 | 91 | passes | 1.07; 6.6 |
| 202095b | 50 | 1.21 | 6.0, **23.8**, 28.8 | 7.9 | **107** | **fails** | 1.07; 6.8 |
| | 87 | **1.40** | 4.9, 17.8, 23.2 | 28 | **142** | **fails** | 1.08; 6.5 |
| | 121 | **1.39** | **9.6**, **34.4**, 39.6 | 11 | **155** | **fails** | 1.08; 6.6 |

On Xeon, c03ab03 ran each of these scenarios once, and passed.

| Scenario | Wire ratio | Silence | The control's worst |
| --- | --- | --- | --- |
| `rack-slice` | 1.08 | p50 3.4, p99 5.7, worst 7.7 | 2.9 |
| `rack-slice-faults` | 1.14 | worst 7.5 | 5.0 |
| `sixteen-writers` | 2.06 | worst 4.4 | 2.1 |
| `big-vm` | 1.08 | 6.7 | 2.0 |
| `faster-than-the-link` | | | |

## Worse runs of earlier commits

`rack-slice` keeps most of the 32 vCPUs busy, so its result depends on how promptly the machine's own host runs them. No
request was lost in any of these runs.

| commit | vCPUs waited, s | wire ratio | silence p50 | p99 | worst | convergence, worst | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7777e62, 3694603: four runs | 2 to 4 | 1.13 to 1.15 | 4.0 to 4.3 | 7.4 to 12.2 | 14 | 85 | pass |
| the same: two runs | 22, 31 | 1.19, 1.19 | 4.7, 5.9 | 12.8, 12.3 | 26 | 95 | one **fails**, on a slowdown of 0.10 where none is allowed |
| 8935f3b, e208563: six runs | 71 to 286 | **1.30 to 1.70** | 5.1 to **18** | 16 to **58** | **66** | **141 to 377** | all **fail** |

Before large VMs got [more channels](large-vms.md), the move of `big-vm` was given up five times in six on such an overloaded
host. Since then it has moved in every run.

## Slices of a rack, on separate machines

The full rack ran only once, with the earlier handover. These four runs are **slices** of it with the direct handover. Each
has three or four of the rack's 40 source hosts, with the same VMs and traffic on each, among all 4,000 endpoints and 120,000
routes. The last three are `separate-slice --scale 0.04` on nine machines. The first ran on ten, and its probers shared a
machine with a reflector.

| | target | 60ab10d | 1a9f3d8 | 563bb65 | 202095b |
| --- | --- | --- | --- | --- | --- |
| VMs moved | all | 120 | 90 | 90 | 90 |
| seconds; wire ratio | 1,200; 1.3 | 730; 1.08 | 733; 1.08 | 732; 1.08 | 744; 1.10 |
| promises 1 to 3, and slowdown | held | held | held | held | held |
| convergence, worst | 500 | 69 | 67 | 69 | 41 |
| requests lost, of 11 to 14 million | none to a move | **3,535** | **38**, in no move | 0 | **4**, in no move |
| safe to power off, and 50 s dark | | yes | yes | yes | yes |
| pause p50, worst | | 8.5, 25 | 7.8, 20 | 7.9, 22 | 5.4, 25 |
| silence p50, worst | | 20.3, **260** | 16.4, **56** | 15.7, **65** | 12.0, **257** |
| the control's | | 9.3, 63 | 9.9, 58 | 8.7, 35 | 5.8, 260 |
| moves over 50 where the control was under | none | **9** | **2** | **1** | **1** |

All four fail on silence, and also on gaps in the replies of VMs that were not moving. In the last run, the one move that
missed was silent for 63 ms, and paused for 4.4 ms.

Over 100 s in the middle of the second run, the busiest host used 1.8 cores and 8.4 GiB, including the tunnel between the
machines. A machine with a reflector and 2,000 endpoints used 1.2 cores and 18 GiB. [Separate machines](separate-machines.md)
has the search for the cause of the gaps.
