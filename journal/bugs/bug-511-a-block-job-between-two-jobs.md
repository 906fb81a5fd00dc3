# Bug 511: `virsh blockpull` early in a move kills the guest

**State:** fixed.

**How it showed.** An independent review of the connector to libvirt found it, with no fault. QEMU 7.2 aborted in the pause, and the domain was `lost`. With QEMU 10 the move committed, and the confirmed pull never finished.

**Cause.** A source has two jobs in libvirt: that of Begin, and that of Perform. Every command that has waited since Begin runs between them. Ferry then compared the definitions again, but a pull, or a commit below the top image, does not show in those.
libvirt looks for block jobs only in Begin: in `qemu_migration.c`, `qemuMigrationSrcPerformPhase` does not call `qemuMigrationSrcIsAllowed`.

| Option | Result |
| --- | --- |
| Keep one job | Considered. Begin notes that the guest runs, and only a failure that ends the job clears the note. With it, a failed move undoes a `virsh suspend` ([bug 26](bug-26-states-of-domains.md)). |
| **Repeat Begin's refusals under Perform's job** | Chosen. QEMU repeats its own, and snapshots and devices were compared already. So only `query-jobs` is new (`vm/libvirt/suspend.go`). |

The gap therefore stays, but nothing is trusted from before it. The attempt fails before any of its stream is read, and the next one is refused until the block job has ended.

**Cost.** One more question to QEMU in each attempt, outside the pause.

**Test.** `TestNoCommandInAMoveLosesTheGuestOrAChange` gives 25 commands on each host at seven phases. The gate runs its telling cases, of which the first is this bug.
