# Bug 218: a damaged VM moves on before its new host has heard

**State:** fixed. The mark follows the VM to whichever host runs it, until the VM stops.

**How it showed.** An independent review planted a write at the commit in a lab, and cut the source off. The move said `pending`, and a second move took the VM to a third host.
When the source was back, the first job said `damaged`. The VM could still be moved, and no `vm.damaged` event came.

**Cause.** Only the source's agent marked a VM, by telling the move's destination. That host might no longer have the VM. The agent also forgot what it had to tell
if it restarted after it had deleted its copy.

**The fix.** Damage belongs to a VM's run, from its boot to its stop, and not to one copy. So a VM's first move draws a random *lineage*, which each offer and each label carries on. A boot has none.

- The source writes a failed check to its disk before it reports the move or deletes its copy. It then tells the destination, and the hosts in the VM's record, until one has marked the VM or runs a later boot (`agent/source/damage.go`).
- The job stores the lineage in the same write as `damaged`. Any leader has the VM's present host mark a copy of that lineage. That covers a source that is powered off for good, as after a drain.
- A host that hears cancels the VM's move. It says that the copy is marked only once the keeper has the mark.

Only hosts that have held the VM know its lineage, so no other host can pin a VM down.

**Considered, and not tried.**

| Option | Why not |
| --- | --- |
| Refuse to move a VM whose check is pending | A check has no result if its source loses power, so that would block drains of sound VMs. |
| Keep the mark in the VM's record | An agent of 85a756e2 cannot swap a record with a field that it does not know. A restore would lose the mark, and a controller would have to change a record in the middle of a handover. |
| Keep the VM's last moves in its label | Any bound on that list leaves the same gap. |

**Limits.** A VM can still move while nobody but a silent source knows of the damage. It is listed as `unchecked` meanwhile (`TestAVMIsUncheckedUntilItsCheckIsReportedOrItBoots`), for as long as the ledger keeps its job, and is marked when that source is back. An agent of 85a756e2 drops the lineage, so
during an upgrade a VM that moves on through one before it is marked stays unmarked. Its job still says `damaged`.

**Tests.** In `agent`: `TestANewHostHearsOfAMissedWriteFromItsSourcesNextAgent`, which was the marked test, and `damage_test.go`. In `controller/jobs`: `TestALeaderHasADamagedVMMarkedUnlessItWasBootedSince`.
