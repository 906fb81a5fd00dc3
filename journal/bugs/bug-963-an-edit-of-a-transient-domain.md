# Bug 963: an evacuation drops a transient domain's edits

**Fixed.** An independent review of the fix of [bug 641](bug-641-an-unsaved-edit.md) found it. A disk was detached while the host was cut off, and the host then died. The evacuation exited 0, and the domain had that disk again.

**Cause.** A `Revision` hashed the file of the persistent definition, which a transient domain lacks.

**Fix.** It then hashes the definition in libvirt's file of the domain's state. It leaves out what changes with no edit: the balloon, the clock, a tray, a channel's state and a block job. A domain that has ended keeps its last digest.

**Cost.** Any other change of the live definition that the ledger has missed needs `--lose-state`. Such an edit is noted at the agent's next look, and not at once.

**Tests.** `TestNoEvacuationDropsAnEditOfATransientDomain` and `libvirt.TestOnlyAnEditChangesATransientDomainsDigest`.

**Runs.** Its new lab test failed without the fix, and passed three runs with it. The review's script passed once.
