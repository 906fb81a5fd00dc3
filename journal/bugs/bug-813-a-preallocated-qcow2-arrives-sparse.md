# Bug 813: a preallocated qcow2 image arrives sparse

**Fixed.** An independent review of the fixes to disks and domains found it. A raw image kept its reservation, and a qcow2 image did not.

**Cause.** Such an image has some 60 KiB of holes, and only a disk with none counted as preallocated.

**Fix.** A disk counts if 99% of it is allocated. That can cost its destination 1% more room.

**Test.** A new case of `TestOnlyAPreallocatedDiskArrivesWithItsRoomReserved` failed without the fix. The review's script passes with it.
