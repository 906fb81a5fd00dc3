# Quiet runs after the engine, the relay and the new controller

These ran at 04fa0e65 on an otherwise idle machine of 32 vCPUs, with Debian 12's QEMU under emulation. Its vCPUs waited 70 to 80 s for their host in the first pair of runs, and 1 to 11 s in the others.

## rack-slice, alternating

| | 85a756e2 | 04fa0e65 |
| --- | --- | --- |
| Wire ratio | cut off at 90 s; 1.40; 1.35 | 1.54; 1.35; 1.26 |
| Median silence, ms | cut off; 4.6; 4.4 | 6.7; 5.5; 5.6 |
| p99 of silence, ms | cut off; 10.1; 15.0 | 15.9; 14.5; 10.1 |
| Routes over the scenario's 100 ms | cut off; none; one | at least four in each run; the worst that was read took 125 ms |

Every run failed a limit of the scenario. The drain is a little quicker, and the median silence about a millisecond longer.

**Routes seem to have slowed.** The cause is not known. The first suspect is [the larger probes](pace-by-batches.md), since a route may wait for one that has begun.

## Single runs

| Scenario | Result |
| --- | --- |
| ten-racks, modelled | **Failed.** 118.2 s, which is 1.43 times the bound, with no abort. Routes took 135 ms at the median, 193 at p99 and 648 at worst. |
| prepared-domains | Passed. The drain took 0.17 of its bound and sent 103 MiB. It took 5.1 s, and was estimated at 2.4. The median silence was 87 ms. |
| local-disk-guests | Passed. The drain took 7.3 s, and was estimated at 1.8. The median silence was 77 ms. |

## A tiny guest

`ferry bench qemu tiny --runs 3`, on QEMU 7.2:

| | Silence, ms |
| --- | --- |
| Ferry | 26, 32, 27 |
| QEMU in clear, with a downtime of 1 ms | 11, 9, 8 |
| QEMU with TLS and its default downtime | 100, 192, 134 |

## Failures outside the gate

| Test | What failed | State |
| --- | --- | --- |
| The audit's `rounds-upgrade`, three times, on crowded cores | Routes were 0.75 to 2.5 s late, and twice a VM was silent for too long. | Not explained. It passed once, before the engine and the new controller. The audit now reopens an old agent's table at every look, which may delay what it sees. |
| The audit's `answers-no-leader`, once, on crowded cores | A silence of 0.8 s, in which the client sent nothing. | Not run again. |
| The default audit, twice, on three crowded cores | Moves stayed in doubt for seconds, and a drain missed its deadline. | It passed on eight cores. |

## A failure in the gate

`.ci/run` took 30 minutes at 04fa0e65, of which the last labs took 18, and one lab failed. `TestFaultsThatNeverEnd/committed_freeze-all_destination` could not create its VMs, and so never reached its fault.
For several seconds its agents missed polls, which have a limit of 1 s. The gate alone had raised the machine's load to over 100. A create fails at once if the last poll of its host was missed,
as it did before the stored goals. Why this lab was starved is not known.

The test had passed twice on a busier machine, and was neither changed nor run again. The harness may count too few cores for the newer labs.

**Fixed.** A create did ask a named host again, but again for only 1 s. A longer limit alone would not do: a silent host is polled five times a second, and those later polls timed out first and outranked the slow answer.
Now every command that reads a VM's state or chooses a host calls `Inventory.Insist`. That waits until the host has been silent for 10 s, and a poll that times out cannot undo an answer which came after it was sent.
A refused connection and a host that is declared down cost no wait. The test is `TestCommandsWaitForAHostThatIsOnlySlow`.
