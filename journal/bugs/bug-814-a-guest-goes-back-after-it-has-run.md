# Bug 814: a guest goes back to its source after it has run

**Fixed.** An independent review of the fix of bug 512 found it. The destination's libvirtd got SIGTERM after it had read Finish, and before it had saved that phase. It hung up, and still ran the guest.
When that QEMU later ended, the source resumed its old memory and its old disk. A timed signal showed it in 1 move of 55, and with that save stalled in 4 of 4.

**Cause.** The keeper took "the connection is lost, and the phase is still `prepare`" for proof that the guest had not run, although libvirtd lived.

**Fix.** The phase counts only once the daemon has let go of its lock. The keeper waits 200 ms for that.

**Cost.** A daemon that has read Finish, drops it and ends QEMU leaves the domain in doubt, where it went back before.

**A full `/run/libvirt`.** libvirt goes on if it cannot save a phase. So the phase counts only if that directory had 4 MiB and 64 inodes free, both before Finish and after the daemon's death,
and if the keeper has heard of no resume. That costs one `statfs` in the pause. A directory that fills up and is emptied again within those milliseconds would still go unnoticed.

**The phase no longer counts at all.** That evidence and its two tests are deleted. A guest goes back only if the kernel says that libvirtd never read Finish, or libvirtd answers with an error and QEMU has told of no resume.
If libvirtd dies with the call read, the keeper runs the guest on the destination. If QEMU dies too, the domain is in doubt.
