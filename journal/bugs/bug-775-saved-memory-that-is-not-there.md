# Bug 775: libvirt is left believing in saved memory

Fixed. The fix of bug 630 caused it, and an independent review of local disks found it.

A destination had a definition of its own, and its libvirtd restarted while starts were forbidden. The next attempt committed, but a later drain left the stopped domain behind, because it "has saved memory".

A libvirtd that starts takes Ferry's directory for saved memory, and keeps that flag after the directory has gone. `qemuDomainManagedSaveRemove` clears the flag, but only after its `unlink` has succeeded.

So when a host puts its own definition back, and libvirt claims memory that is not there, Ferry gives libvirt a dangling link to remove (`ForgetMissingMemory`).
An empty file would do too, but after a crash it would pass for saved memory. It costs one more question to libvirt whenever a definition is put back.

`TestLibvirtThatRestartsAsADomainArrivesBelievesInNoSavedMemory` failed without the fix, and has passed once with it, on libvirt 9. Both of the review's cases have passed once, on libvirt 11.
