# Bug 29: a tenant's image reads another tenant's disk as its backing file

**State:** fixed.

**How it showed.** A qcow2 image named a stopped VM's disk as its backing file. Its guest could read that disk, and the victim could no longer start.

**Cause.** The keeper, which is root, took the name from the tenant's bytes, and confined it only to the guests' directories.

**Fix.** There are two checks, and either stops that attack.

1. A host gives a disk its ID only if every backing file is a *base image*: a file in a directory `base-images`, or one that is linked from there. That also protects uploads and the disks of deleted VMs.
   A base image cannot become a VM's own disk. The ID covers the backing files, so an image that names others afterwards no longer boots.
2. Before every boot, the controller refuses a backing file that is on record as any VM's disk ([bug 9](bug-09-one-vm-for-an-image.md)).

A directory needs no new setting, and is the same on every host. Marks alone could not decide: a base image is often made by installing a VM on it, and keeps that VM's mark.

An independent review looked for a way to name a tenant's file, through links, chains, a header's format and the API, and found none. It did find a way to write a base image: see bug 9.

**Cost.** An operator must link each base image into `base-images` before creating another VM on it, and the refusal says so. Every tenant may read a base image.
The VMs of 0.1.0 have their IDs, so they move and boot as before, and only the second check applies to them. One whose backing file is a stopped VM's disk no longer boots, until that VM is deleted.

**Tests.** `TestAnImageCannotNameAnotherVMsDiskAsItsBackingFile`, `TestAnImageCannotHaveAnotherVMsDiskAsItsBackingFile`, `TestOnlyABaseImageIsGivenToQEMUAsABackingFile` and `TestAStoppedVMsImageIsKnownUnderAnyName`.
