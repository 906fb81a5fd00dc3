# Bug 2200: a live attach brings a disk back on its old image

**Found by** an independent review of the fix of [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it showed.** `virsh attach-disk` gave a running domain the base of a detached overlay. The history then took the base for the latest image, and refused the overlay.

**Cause.** Only a boot was judged.

**Fix.** The door refuses a live attach of a writable image that has surely been superseded, unless the later image is attached. A guess, such as equal contents, refuses no attach, since a manager clones volumes and has no `--new-disk`.
A block device is told by its identifier, since its path is used again.

**Cost.** An attach reads the image's header. If storage takes over 3 s to answer, the attach passes unjudged, as does one that goes round the door.

**Tests.** `TestASupersededImageIsNeverForgotten` and `TestNoAttachBringsADiskBackOnItsOldImage`.
