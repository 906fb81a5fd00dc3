# Bug 2048: a guest that was to restart stays off, if libvirtd crashes with it

**State:** fixed.

**How it showed.** `TestAGuestThatPowersOffJustBeforeItsPauseIsRestarted` failed a run of the gate, and an independent review of the gate traced it.

**Cause.** libvirtd crashed as it killed QEMU, before it had sent its event. The keeper asked the next daemon, which knew of no crash, and so noted a shutdown.

**Fix.** If a restart is owed, a connection has been lost, and libvirt cannot say why the domain has ended, the keeper boots it.

**Cost.** A `virsh destroy` in just that moment, which the dying daemon never confirmed, is followed by a boot.

**Test.** `TestAGuestThatPowersOffJustBeforeItsPauseIsRestartedThoughLibvirtDiesWithIt`, which that review saw fail three times of three without the fix.
