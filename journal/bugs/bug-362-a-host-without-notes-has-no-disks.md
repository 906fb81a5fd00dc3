# Bug 362: a host that has lost its notes is counted as having no local disks

**State:** fixed. An independent review found it, and it was never in a release.

**Cause.** A host listed its labels by the notes in its data directory. After a new installation those are gone, although the drive still has the true disk.

**Fix.** The host searches its directories for guests, and those in which the ledger has disks.

**Test.** `TestAHostFindsALabelWithoutItsNotes`.
