# Bug 19: a domain is committed onto another backing file or a replaced image

**State:** fixed, but for a race in the abort that is described below.

**How it showed.** A guest read another disk after its move, if a backing file had been replaced, if each host had its own, or if an image was replaced during the copy. Under `root_squash` the checks were skipped.

**The cause.** Ferry looked at the top of each writable disk, once.

**The fix.** Both hosts identify every disk and backing file that has a path (`vm/libvirt/disks.go`), and check that their QEMUs have those very files open. A read-only image that is not on shared storage is compared
by its SHA-256, so equal copies still move. What root may not see is looked at as QEMU's user, and a check that cannot be made refuses the move.

QEMU opens a writable image again by its path in the pause, and at any resume. So the paths are looked at during the copy, at the seal, when the destination has loaded the guest, and before each resume.
A guest whose image is not at its path stays paused until it is.

**What cannot be closed** without a change to QEMU: a rename in the moment between Ferry's last look and QEMU's own `open`, or within a tenth of a second before a stream breaks in the pause, since QEMU then resumes by itself.
A network disk is named by its definition, and Ferry cannot tell if a name resolves otherwise on two hosts.

**The cost.** A guest whose image is replaced in mid-copy stands still for 500 ms, so that the abort cannot meet QEMU's own pause. Three `stat` calls for each writable disk in the pause. Each host reads a local read-only image once after it has booted, which delays that first move.

An independent review read the checks for a path to a resume that skips them, and found none. But `TestADomainKeepsItsDisks` then failed once on an overloaded machine: the source's
guest read the new file after the abort. By reading, its QEMU had been just about to pause. It then lets go of its disks before it notices the cut stream, and opens them again by name.
The keeper now has libvirt cancel the migration while QEMU stands still, so that the cancel reaches QEMU before any order to go on. No test can aim at that moment, so the cause is not proved.
**That narrows the race, and does not close it:** nothing confirms that the cancel is queued, and a libvirtd that takes over 250 ms is too late. It can also meet [the hang of bug 18](bug-18-commands-in-a-move.md), which the keeper ends after 10 s.
The fix left to try is to keep the guest suspended through such an abort, and resume it only once QEMU has the right file open.

**Tests.** `TestADomainKeepsItsDisks`, `TestEveryDiskThatAGuestHasAtAPathIsCompared` and `TestADiskThatRootMayNotSeeIsComparedAsQEMUsUser`.
