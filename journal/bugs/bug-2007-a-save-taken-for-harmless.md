# Bug 2007: the door takes a call that saves memory for harmless

**State:** fixed.

**How it showed.** An independent review of the design called `virDomainSaveParams` without a file, which makes a managed save. The agent was down, and the host then died.
The evacuation booted the domain afresh, without `--lose-state`, as in bug 1382.

**The cause.** The door's table had bare numbers, and 440 stood among the harmless ones. Nothing compared the table with libvirt.

**The fix.** `door/procedures.go` names each procedure. Reading it by name showed three more that belong with the managed save:
the two saves to a file, whose memory a fresh boot makes useless, and the removal of a managed save. The door records all of these, and refuses none for want of a record.

**Tests.** `TestEachProcedureAboutADomainIsInTheTableUnderItsName` calls each of go-libvirt's methods, and reads its number from the wire. It fails if a procedure about a domain is missing from the table.

`TestNoHarmlessProcedureChangesTheNextBoot` makes each harmless call to a real libvirtd, and compares all that libvirt keeps for the next boot. A call must succeed, unless the test says why it cannot:
the lab has no SEV, no cgroups for libvirt, and only libvirt 9. The first version compared time stamps, and found that the abort of a backup writes the definition again, unchanged.

**The cost.** A save to a file now waits for the ledger, as a managed save does. If it ends a transient domain, `ferry vm start` then needs `--lose-state`.
