# Bug 10: `vm reboot` leaves VMs shut down, and says that nothing changed

**State:** fixed in part.

**How it showed.** One VM of a group was moving. `ferry vm reboot` stopped the others, started none, and exited 3. It did the same if the hosts were closed, or the store restarted, between its two steps.
Other commands passed on one VM's refusal, or that of a repeated call, as their own.

**Cause.** A command reported its last step alone, and a reboot was two calls with nothing kept between them.

**Fix.** Every write that a call makes to the ledger, and every boot or stop, is noted (`controller/changes.go`). One interceptor turns a refusal into a failure if anything differs
afterwards, and names it. The client marks a call that it repeats after a lost answer, and that is never refused either, unless the first try said that it had changed nothing.

The controller now reboots each VM by itself, whether or not its caller waits (`controller/reboot.go`). It tries the start for 30 s. If no host will take the VM, it boots on its own
host, which is not called safe meanwhile. A repeated call starts what is stopped, and reboots no VM twice. A reboot is refused beforehand if a dead source may still lock the disk.
An agent no longer answers a shutdown with the errors of other VMs' notes.

**An independent review found** four more wrong answers, and mended them.

- A repeated reboot took any higher sequence for a boot, and exited 0 without rebooting a VM whose host had only put its record back. It now goes by the permit. After a wipe or a restore
  even that proves nothing, so the VM may be rebooted twice.
- A VM that someone else stopped during a reboot's checks could boot in a rack that had been called safe. The host is now kept from being safe before the first check.
- A reboot of a group exited 0 although a wipe had lost three of its VMs while they were shut down ([bug 16](bug-16-wiped-stopped-vms.md)). It now fails, and names them.
- An order whose answer was lost, and whose job a wipe then removed, could be `refused` although VMs had moved. It now counts as accepted, and is submitted again like any lost job.

**Open.** A reboot is not stored, which has two effects.

- A repair of the VM's route between two tries gives it a new permit, and so passes for a boot. The command exits 0, and the guest has not been rebooted.
- If the leader dies after the stop, and the command has been interrupted too, the VM stays stopped. It is listed so.

The fix left to try is to write the command's ID into the ledger before the stop, and to mark it as done with the boot. That changes what is stored, and has not been attempted.

**Cost.** Some true refusals exit 1, when the call was repeated. A host that was cordoned during a reboot may keep that VM. If the start fails for 30 s, the VM stays stopped, and the command exits 1.

**Tests.** `TestARebootThatFailsForOneVMLeavesNoOtherStopped`, and those in `cli/refusals_test.go`.
`TestARepeatedRebootDoesNotTakeARoutesRepairForABoot` and `TestARebootOutlastsBothItsCallerAndItsLeader` are expected to fail.
