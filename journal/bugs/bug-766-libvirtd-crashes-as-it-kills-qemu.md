# Bug 766: a guest that was to restart stays down if libvirtd crashes

**Fixed.** The gate showed it twice, in `TestAGuestThatPowersOffJustBeforeItsPauseIsRestarted`.

**Cause.** libvirt kills a QEMU whose guest has powered off just before the pause, and the keeper boots the domain in its place. The kernel's log shows that libvirtd 9 at times dies of a segmentation fault at that moment. The keeper gave up if libvirtd was away, and nothing in that test started it again.

**Fix.** The keeper tries for 30 s, with whichever libvirtd there is. A first guess, that libvirt refused the boot for a moment, was wrong: five seconds of tries failed too.

**Cost.** A keeper whose boot cannot succeed reports the guest's death 30 s later.

**Test.** That test now starts a libvirtd that has crashed, as systemd would. It meets the crash only at times.
