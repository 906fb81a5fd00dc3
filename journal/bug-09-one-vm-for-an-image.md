# Bug 9: a second VM can write a stopped VM's image

**State:** fixed.

**How it showed.** `ferry vm create` for another tenant, with a stopped VM's `--disk`, exited 0, and could write that image. By reading, a host that had lost its locks
could still write on NFS 3 or with `nfs.recover_lost_locks`, and one host could boot a VM from a block device that was a backing file on another.

**Cause.** A lock protects a disk only while its VM runs, and only on storage that enforces it. The ledger was asked only about block devices.

**Fix.**

- Before every boot, the controller has the host inspect the disk, and refuses one that is on record as another VM's (`controller/disk.go`). It goes by the file's
  fingerprint and marks, so a link does not hide an image, and a copy is not taken for it. A new mark also says which file it was made for, so a change of backing files does not hide it either.
  A new disk may not be at another VM's path. The inspection comes before the marking, or 64 refusals would push the owner's mark out.
- No guest boots from storage that cannot fence a host, and `ferry doctor` fails on it (`disk/fence.go`).
- A backing device has a lock file, as a VM's own device has.

**Cost.** Each boot with a disk takes one more call to its agent. Two VMs of 0.1.0 that share an image no longer boot, until one is deleted. A guest on NFS 3 can still move, but no longer boots.
No guest moves to a host with `recover_lost_locks`. An agent of 0.1.0 cannot inspect, so there a new disk is compared only by its fingerprint and its path.
The refusals of NFS were tested against mount options, and not against a server.

**Tests.** `TestAStoppedVMsImageIsNotGivenToAnotherVM`, `TestAStoppedVMsImageIsKnownUnderAnyName`, `TestStorageThatCannotFenceAHostIsRefused` and `TestABlockDeviceHasOneVMUnderAnyName`.
