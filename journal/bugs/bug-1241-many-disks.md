# Bug 1241: the forecast ignores the number of disks

**Fixed.** An independent review of other products' reports found it.

**How it showed.** A domain with 96 qcow2 disks was forecast 18 ms like any other, and was silent for 0.69 s with a `max_silence` of 0.5 s.

**Cause.** The allowance belongs to a kind of guest, and a kind knows nothing of disks, which can be plugged at any time. QEMU opens every image again after the commit, where no watchdog helps.

**Measured,** on a crowded machine, with the lab's FUSE share. A probe, which opens an image and tests its lock, took about 0.1 ms.

| Disks | Pause | Of which `resume` |
| --- | --- | --- |
| 16 | 134 ms | 74 ms |
| 96 | 599 ms | 429 ms |

**Fix.** A profile has a term of its own for the disks beyond the first: 1 ms and 25 probes for each. What a kind learns leaves that term out.
Our first guess, 0.2 ms and 20 probes, forecast 258 ms for 96 disks, and let that move through once of twice. The constants fit only this storage; NFS has not been measured.
They forecast about 60% of the pause above. That keeps the promise, since a move plans for half of `max_silence`, and a larger figure would refuse more ordinary domains on distant storage.

**Test.** `TestTheForecastOfAPauseCountsTheDisks`.
