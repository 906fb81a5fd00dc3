# Bug 730: a snapshot that has waited for an arrival is not in the definition

**State:** fixed. The fix of [bug 513](bug-513-a-definition-lost-in-a-move.md) had made it, and no release has it.

**How it showed.** An independent review of that fix ordered an external snapshot on the destination during a move, and killed the keeper as libvirt ran the guest. The guest wrote the new overlay, and after a power cut the domain booted the old image.

**Cause.** The keeper allowed edits only after libvirt's job had ended. A command that had waited for the job switched the image first, and then could not save the definition.

**Fix.** The keeper allows edits just before it ends the job, as a source does (`expectJobsEnd` in `vm/domain/finish.go`).

**Cost.** A `virsh define` in those milliseconds is lost if libvirt then fails to run the guest.

**Test.** `TestASnapshotThatWaitsForAnArrivalIsInTheDefinition`.
