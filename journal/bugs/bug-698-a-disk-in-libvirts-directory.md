# Bug 698: a running domain with a local disk in libvirt's own directory cannot move

**Fixed.** An independent review of the fixes to local disks found it, on 8d6a4501 too. With the default `guest-dirs`, the dry run passed, and the drain ended `partial`.

**Cause.** The definition may name the files that its move has brought. The check of the files that QEMU has opened did not know of them. A lab's hosts allow every path, which hid that.

**Fix.** Both checks use the same rules.

**Cost.** None.

**Test.** `TestARunningDomainMovesWithADiskInLibvirtsOwnDirectory`.
