# Bugs 1880, 1882 and 1900: a move in a reboot, a long redirect, and a dead host in a preparation

An independent check of the promises found the first two, on real domains and with no fault. The gate found the third.

## 1880: a guest that moved as it shut down stayed off

`ferry vm reboot` refused a VM that was moving, but a job did not look for a reboot. A drain took along a guest that needed 25 s to shut down.
The guest powered off on its new host, under a sequence that the reboot did not expect, and nothing booted it.

Only a return had waited for a reboot (bug 885). Now every task does, in `waitsForReboot`. Cancelling a move for a reboot was rejected: a reboot that is
refused also holds its claim for a moment, and would end a sound move. So a reboot that begins in the few milliseconds between a job's decision and the
ledger's record of the move can still meet it.

## 1882: a drain that had succeeded exited 1

The old copy of a domain on the operator's network redirects until the switches have learned the new place. A suspended guest sends nothing, so that took 10 s.
The command waited 5 s, and then read the blocker `copy` as "the host has a VM again". That copy now has a kind of its own, `leaving`, which passes by itself.
A drain waits 40 s for it, and then exits 4.

## 1900: a preparation waited a minute for a dead host

`prepared-faults` ended `partial` once: a destination lost power just as a copy had sent its first pass. Three rules each left that moment out.

| Rule | Why it did not apply |
| --- | --- |
| A move that crawls starts again elsewhere. | It spares a move that is nearly done. |
| A prepared copy is given up once its host has been silent for 5 s. | The copy was not yet prepared. |
| The source notices a dead destination in 1.5 s. | A preparation's source waits a minute, to ride out cuts. |

The second rule now covers every copy of a preparation that has sent anything. The first guess was the change of leader in the same run, which played no part in the unit test that shows the bug.
