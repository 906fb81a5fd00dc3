# Bug 10: `vm reboot` leaves VMs shut down, and says that nothing changed

**State:** fixed.

**How it showed.** One VM of a group was moving. `ferry vm reboot` stopped the others, started none, and exited 3. It did the same if the hosts were closed, or the store restarted, between its two steps.
Other commands passed on one VM's refusal, or that of a repeated call, as their own.

**Cause.** A command reported its last step alone, and a reboot was two calls with nothing kept between them.

**Fix.** Every write that a call makes to the ledger, and every boot or stop, is noted (`controller/outcome/changes.go`). One interceptor turns a refusal into a failure if anything differs
afterwards, and names it. The client marks a call that it repeats after a lost answer, and that is never refused either, unless the first try said that it had changed nothing.

The controller now reboots each VM by itself, whether or not its caller waits (`controller/power/driver.go`). It tries the start for 30 s. If no host will take the VM, it boots on its own
host, which is not called safe meanwhile. A repeated call starts what is stopped, and reboots no VM twice. A reboot is refused beforehand if a dead source may still lock the disk.
An agent no longer answers a shutdown with the errors of other VMs' notes.

A reboot is stored before the stop, again before the boot, and when it has succeeded (`controller/power/goals.go`). A new leader finishes each that it finds, and until then does not call
its host safe. A repeated call goes by those documents alone. Earlier attempts went by the VM's sequence, and then by its permit, but a host's claim raises the one, and a route's repair the other.
`ferry vm stop` calls off a reboot that has yet to start its VM.

**An independent review found** three more wrong answers, and mended them.

- A VM that someone else stopped during a reboot's checks could boot in a rack that had been called safe. The host is now kept from being safe before the first check.
- A reboot of a group exited 0 although a wipe had lost three of its VMs while they were shut down ([bug 16](bug-16-wiped-stopped-vms.md)). It now fails, and names them.
- An order whose answer was lost, and whose job a wipe then removed, could be `refused` although VMs had moved. It now counts as accepted, and is submitted again like any lost job.

A second review found two more, and mended them.

- A stop that came just before a reboot's boot succeeded, and the VM ran. The stop now waits for that boot, and stops the new copy (`TestAStopThatIsTooLateToCallOffARebootStopsTheNewCopy`).
- A backup that held an unfinished reboot booted its VM whenever it was restored, although the VM had been stopped or deleted since. Such a reboot is now dropped, with a warning in the log
  (`TestARebootFromABackupBootsNoVMThatHasBeenStoppedSince`). If its caller has gone too, the VM may stay stopped.

A third review found that a reboot of a group started a VM which had been rebooted, and then stopped by another command while the rest of the group was still shutting down. The command took a stopped VM for
the sign of a controller of 0.1.0, and now goes by the answer's `started_again`. A repeated call did the same, and now first asks whether it has rebooted that VM
(`TestARebootDoesNotStartAVMThatWasStoppedAfterItsTurn`, `TestARepeatedRebootDoesNotStartAVMThatWasStoppedAfterItsFirstTry`).

It also found that `ferry vm delete` said "did change" of a VM whose agent was dead, and which ran on. An agent's failure or silence now gives "may have changed"
(`TestACommandDoesNotClaimAChangeThatNoAgentHasConfirmed`).

A fourth review read those three changes, and found nothing.

**Cost.** Some true refusals exit 1, when the call was repeated. A host that was cordoned during a reboot may keep that VM. If the start fails for 30 s, the VM stays stopped, and the command exits 1.
A reboot makes three more writes, and leaves one small document until its VM is deleted. If a wipe or a restore loses that between two tries, the VM is rebooted twice.

**Tests.** `TestARebootThatFailsForOneVMLeavesNoOtherStopped`, and those in `cli/refusals_test.go`, among them
`TestARepeatedRebootDoesNotTakeARoutesRepairForABoot` and `TestARebootOutlastsBothItsCallerAndItsLeader`.
