# Bug 554: the example hook detaches a volume that another domain uses

**Found by** an independent review of libvirt's connector.

**How it showed.** Two domains shared a read-only volume. After one had moved, the other could neither move nor start.

**Cause.** `leave` and `undo` detached every volume of their domain.

**Fix.** They keep a volume that another definition in libvirt names, or for which another domain has been prepared. A directory for each UUID would not have helped the domains that began on that host with a shared path.

**Cost.** The example needs `virsh`. Two domains that leave at the same moment may each see the other, and leave the volume attached.

**Test.** `TestTheExampleMoveHookDetachesAVolumeOnlyAfterItsLastDomain`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
