# Bug 942: a QEMU whose log has its process ID in the name gets no log of images

**Fixed.** [The audit's](../audit-of-0.2.md) story `domains-evacuated` failed, and so did its first repair.

**Cause.** The audit traces each QEMU's run state. Ferry does not redirect the log of a QEMU that has `-trace`, since that would take the operator's trace away, and make each entry wait for shared storage.
It shares a log that `-D` names. But it did not find one whose name had `%d`, which QEMU replaces by its process ID.

**Fix.** Ferry does likewise. The audit gives each QEMU such a log, and reads that in place of the files that Ferry used to redirect it to. Its checks are unchanged.

**What stays.** With `-trace` and no `-D`, an evacuation needs `--new-disk`, as [the guide](../../docs/libvirt.md) says. The audit no longer covers the redirection, which `test/imagelog_test.go` does.

**Test.** `TestStories/domains-evacuated`.
