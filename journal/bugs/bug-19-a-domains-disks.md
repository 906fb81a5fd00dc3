# Bug 19: a domain is committed onto another backing file or a replaced image

**State:** fixed.

**How it showed.** A guest read another disk after its move, if a backing file had been replaced, if each host had its own, or if an image was replaced during the copy. Under `root_squash` the checks were skipped.

**The cause.** Ferry looked at the top of each writable disk, once.

**The fix.** Both hosts identify every disk and backing file that has a path (`vm/libvirt/disks.go`), and check that their QEMUs have those very files open. A read-only image that is not on shared storage is compared
by its SHA-256, so equal copies still move. What root may not see is looked at as QEMU's user, and a check that cannot be made refuses the move.

QEMU opens a writable image again by its path in the pause, and at any resume. So the paths are looked at during the copy, at the seal, when the destination has loaded the guest, and before each resume.
A guest whose image is not at its path stays paused until it is.

**The abort had a race of its own.** QEMU pauses the guest, waits for libvirt's word, and lets go of its disks. If the migration fails after that, it opens them again and runs the guest at once.
So an abort that met the pause gave the guest the other file, as an overloaded machine once showed. Now every abort looks at the paths before it cuts the stream (`vm/domain/cut.go`). If one is wrong:

- While the guest runs, the keeper holds QEMU's sending thread with `ptrace`, and has libvirt cancel the migration. The thread cannot get to the disks meanwhile, however late libvirt is.
- If the guest is paused, the keeper stops QEMU's process until the file is back.

Three other ways fail. Stopping QEMU for a fixed time while libvirt cancels depends on libvirt's speed. Suspending the guest does not help, since libvirt resumes it after any failure.
And a migration cannot be left to succeed into nothing, because QEMU waits for its destination's answer.

**What cannot be closed** without a change to QEMU, which opens the path and asks nobody: a rename after Ferry's last look. That look comes just before each resume and abort of Ferry's own. If something
else breaks a migration in its pause, as the death of the keeper, libvirtd or the destination's QEMU does, it is up to a tenth of a second old.
A network disk is named by its definition, and Ferry cannot tell if a name resolves otherwise on two hosts.

A later review read the abort for hangs, and for signals that could reach a released copy, and found none.

**A third review found two disks that nothing compared.**

- A block device was known only by its path. After `lvrename` and a new volume of the old name, both hosts found the new one, while QEMU had the old one open. The check of QEMU's open files now covers devices, by their numbers:
  `TestABlockDeviceThatWasReplacedUnderItsGuestIsNoticed`.
- A qcow2 image can keep its data in another file, which only its header names. A guest was moved onto the destination's own file of that name. The source now reads each header, and lists that file as a disk.
  That is a case of `TestADomainKeepsItsDisks`.

A later review read both checks for an ordinary disk that they would refuse, and found none.

**The cost.** Three `stat` calls for each writable disk in the pause, and one in an abort. Each host reads a local read-only image once after it has booted, which delays that first move.

**Tests.** `TestADomainKeepsItsDisks`, `TestAnAbortThatMeetsThePauseGivesTheGuestNoOtherDisk`, `TestEveryDiskThatAGuestHasAtAPathIsCompared` and `TestADiskThatRootMayNotSeeIsComparedAsQEMUsUser`.
