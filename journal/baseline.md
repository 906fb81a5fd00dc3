# The baseline

The baseline is commit 459ba98, the first that drains a rack from start to finish with every real part in place.
Later work is measured against it.

The baseline moves one VM at a time on each shared link, and writes the commit to the ledger while the VM is paused.

The table shows five runs each of `make bench` and `make bench SCENARIO=sixteen-writers`, in order, on a quiet 32-vCPU AMD EPYC VM.
*The control* is a VM that did not move.

| | `rack-slice` | `sixteen-writers` |
| --- | --- | --- |
| VMs moved | 120 in each | 16 in each |
| times the wire bound | 2.19, 2.30, 2.16, 2.31, 2.16 | 3.78, 2.56, 3.03, 2.64, 2.72 |
| seconds; the estimate | 61, 64, 60, 64, 60; 40 | 26, 18, 21, 18, 19; 14 |
| silence p50, ms | 8.0, 8.0, 8.1, 8.7, 8.6 | 14.4, 11.6, 15.7, 10.9, 13.0 |
| silence p99 | 22, 54, 50, 59, 46 | |
| silence, worst | 22, 60, 55, 60, 56 | 21, 49, 71, 47, 63 |
| the control's worst | 8, 63, 10, 10, 47 | 2, 53, 3, 7, 70 |
| requests lost | 0 | 0 |

The baseline missed its speed limits in every run. Three earlier runs, on a machine whose own host was overloaded, were far
worse: `rack-slice` took 2.23 and 2.34 times its wire bound, and once did not finish in 80 s.
[The bottlenecks](bottlenecks.md) says what held it back.
