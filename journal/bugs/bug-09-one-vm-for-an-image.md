# Bug 9: a second VM can write a stopped VM's image

**State:** fixed.

**How it showed.** `ferry vm create` for another tenant, with a stopped VM's `--disk`, exited 0, and could write that image. By reading, a host that had lost its locks
could still write on NFS 3 or with `nfs.recover_lost_locks`, and one host could boot a VM from a block device that was a backing file on another.

**Cause.** A lock protects a disk only while its VM runs, and only on storage that enforces it. The ledger was asked only about block devices.

**Fix.**

- Before every boot, the controller has the host inspect the disk, and refuses one that is on record as another VM's (`controller/images/disk.go`). It goes by the file's
  fingerprint and marks, so a link does not hide an image, and a copy is not taken for it. A new mark also says which file it was made for, so a change of backing files does not hide it either.
  A new disk may not be at another VM's path. The inspection comes before the marking, or 64 refusals would push the owner's mark out.
- No guest boots from storage that cannot fence a host, and `ferry doctor` fails on it (`disk/fence.go`).
- A backing device has a lock file, as a VM's own device has.

An independent review found four gaps, and each is mended.

- A stopped VM's backing file could become another VM's own disk, through a hard link or if it was not in `base-images`. The first write ruined the overlay.
  Before a disk goes on record, a host now reads which backing files the VMs that do not run have (`controller/images/overlays.go`). A running overlay has its locks.
- That reading took silence for an answer: an overlay had no backing files if it was local to a silent host, or on storage that is now refused. A host now reads an overlay on any storage. If the new VM's host
  lacks the overlay, the overlay's own host is asked, or else three of its rack. Only its own host can say that it is gone.
- Of two VMs that were created at once through links, the second could take the first's new ID for that of a twin, and keep the image too. The controller now reads the records before the host reads the marks.
- `ferry vm reboot` stopped a guest, and only then met these refusals, as on NFS 3. It now asks first, and leaves the guest running.

A later review read the mend for a silent host, saw its test fail without it, and found nothing more.

**Cost.** A leader has each stopped VM's qcow2 image read once, when a new disk next goes on record, and refuses that disk while the storage of such an image does not answer, or only a silent host could have it. Each boot with a disk takes one more call to its agent. Two VMs of 0.1.0 that share an image no longer boot, until one is deleted. A guest on NFS 3 can still move, but no longer boots.
No guest moves to a host with `recover_lost_locks`. An agent of 0.1.0 cannot inspect, so there a new disk is compared only by its fingerprint and its path.
The refusal of `recover_lost_locks` has been seen on real NFS. The others were tested against mount options, and not against a server.

**Tests.** `TestAStoppedVMsImageIsNotGivenToAnotherVM`, `TestAStoppedVMsImageIsKnownUnderAnyName`, `TestStorageThatCannotFenceAHostIsRefused`, `TestABlockDeviceHasOneVMUnderAnyName`,
`TestAStoppedVMsBackingFileIsNotGivenToAnotherVM`, `TestABackingFileIsNotGivenAwayWhileItsOverlaysHostIsSilent`, `TestAnImageThatIsTakenWhileItIsInspectedIsNotTakenForATwin` and `TestARebootLeavesAVMRunningWhoseDiskWouldBeRefused`.
