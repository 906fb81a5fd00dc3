# Bug 2187: a start passes for a move's own

**Found by** an independent review of claims.

**What happened.** A `virsh create` on a move's destination, just as the keeper had libvirt start the arriving QEMU, booted a second copy.

**Cause.** The hook admitted any start of that UUID during the keeper's call.

**Fix.** It admits only the `prepare` that comes from the same thread of the daemon as that call's `migrate`. A token in the XML was not chosen, since it would stay in the domain.
On a kernel that lists no thread's children, the first `prepare` after the `migrate` is admitted.

**Tests.** `TestAMarkedDomainStartsOnlyWhileFerryAdmitsIt`.
