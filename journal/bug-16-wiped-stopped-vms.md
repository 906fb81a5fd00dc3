# Bug 16: a wipe loses stopped VMs

**State:** open.

**How it showed.** By reading, and now in a test. After a wipe, stopped VMs and the networks that have no running VM are gone, and their addresses can be given out again.
A disk image that has been rolled back still passes for the VM's own.

**Cause.** A host removes a VM's stop note once the ledger has the stop. A disk's mark never changes.

**Fix left to try.** Keep the note until the VM starts or is deleted, and put the record back from it. A drain that gives a stopped VM to another host must then move the note, and a deletion
must reach a host that is away. For the image, raise a generation in its mark at each stop. Neither has been attempted.

**Tests.** `TestAHostPutsBackAStoppedVMThatTheStoreHasLost` and `TestADiskThatWasRolledBackIsRefused` are expected to fail.
