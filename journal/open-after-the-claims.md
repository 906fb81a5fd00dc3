# What is open after the fixes of bugs 2001 to 2018

Independent reviews tried each group of those fixes, and [the index](bugs/README.md) has what they found. This entry has what nobody has yet followed up. The fixes of their finds have only been read, and not tried by a review.

## Leads, from reading alone

| Kind | Where | Lead |
| --- | --- | --- |
| Second copy | `power/domains/loans.go`, `runnersOf` | The leader knows of a `virsh migrate` only from its source's report. If the destination's agent is down, and the source is fenced before its next poll or a change of leader, nothing names the destination. |
| Second copy | `libvirt/hook/thread.go` | An attempt that fails between `migrate` and `prepare` leaves its `.admitted` file. A `virsh create` on the same thread could use it early in the next attempt. |
| Lost VM | `rollout/closed.go`, `hostsYetToReboot` | A crash counts as the awaited reboot, so `uncordon` passes before that comes. |
| Lost VM | `rollouts` | A command that orders a reboot and then exits 1 is believed to have ended. The guard on `uncordon` ends after ten later rollouts or a wipe. |
| Wrong fence | `confirm/kernels.go`, `FindLiveKernel` | After an error, the hosts beyond the first 1,000 are not probed. |
| Refusal | `libvirt/history.go`, `retire` | An overlay whose path was reused loses the exceptions for renamed and merged images. |
| Refusal | `autofence/evidence.go`, `examine` | One third-party endpoint that is down and not fenced stops every unattended cut. |
| Abort | `move/stream/redial.go` | A link's wait before a redial doubles past the heartbeat's 1.5 s. A lost greeting once seemed to make a redial hear `Withdrawn`. |

## Tests that an independent review calls weaker

| Test | What to restore |
| --- | --- |
| `undrainPlace` in the simulation, and `tendHosts` in the audit | They always say that a rollout's command has ended. Try the plain undrain first. |
| `TestOnlyADomainThatItsManagerHasDeletedIsReleased` | It stops the crashed domain before the last wait, so nothing shows that a `lost` one outlasts that wait. |
| `TestTheRunbookForPatchingTheFleet` | It repeats its last undrain through any failure. Wait for the reboot, and undrain once. |
| The histories of boots | Three seeds of four now play the wider workload, so about 250 of the old 1,000 boots remain. Give the wide ones their own seeds. |

The test of bug 2160 begins too late to show bug 2205. Bugs 2181, 2188 and 2201 have no test. Of the new open bugs, only 2117 has a marked one.

## Not reached

- Histories that start domains anywhere under faults, and 760 of the 1,000 boots.
- The claim on modular daemons or libvirt 11. It admits a move's start by libvirtd's thread.
- A false `--fenced` with no fence agent, a rollback of storage, and most losses after a wipe or a restore: see [the premises](../docs/promises.md#premises).
