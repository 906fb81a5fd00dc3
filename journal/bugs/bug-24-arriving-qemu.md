# Bug 24: any local user can reach an arriving QEMU

**State:** fixed.

**How it showed.** The user `nobody`, in a shell loop, connected to the QEMU of each arriving domain before the keeper did, and every move to that host failed.
A guest of that user's own could have been loaded with the domain's disks.

**The cause.** QEMU listened on a loopback port, and libvirt asks nobody who connects for proof.

**The fix.** QEMU listens on a unix socket in `/run/libvirt/qemu/in`, which only root and QEMU's user can enter. The socket has a name that libvirt's AppArmor
profile allows that one domain. SELinux has not been tried.

An independent review opened the directory to all, saw the test fail, and found no other way to the socket.

**The cost.** None that was measured.

**The test:** `TestALocalUserCannotReachAnArrivingQEMU`.
