# Bug 133: a controller's old record makes a lost VM a stopped one

**State:** fixed.

**How it showed.** CI found it: `TestTheRunbooksCuresForHosts` waited in vain for a VM to be listed as `lost`. The VM had been stopped and started, its host had lost power, and a backup had been restored.
It was listed as `stopped`, as if somebody had shut it down.

**Cause.** A controller's register ([bug 16](bug-16-wiped-stopped-vms.md)) is saved twice a second, and not at all while the ledger is not whole. This one had the stop, and had missed the start. The host rightly left the
backup's record as it was. The controller then put its own stop back over it.

**Fix.** A host that has reported, and has left a VM's record as that of a running one, has the last word on whether it was stopped. The register still puts back later settings, and a stop that marked a later generation of the disk.

**Cost.** A VM without a marked disk that was stopped after the backup is listed as `lost`, if its host has come back without its own disk. `ferry recover --boot` starts it.

**Test.** `TestARegistersOldStopDoesNotMakeALostVMAStoppedOne`.

**Review.** An independent review repeated the case on real processes, with registers from before the start. The VM was `stopped` without the fix, and `lost` with it. VMs whose stops still held were `stopped`.
A VM that has died and whose settings have changed since the backup comes back as `stopped`, as it did before.
