# Bug 2201: an offline migration makes a domain's old image the last

**Found by** an independent review of the fix of [bug 2004](bug-2004-a-detached-disks-old-image.md).

**How it showed.** `virsh migrate --offline` brought an old XML to a stopped domain's own host, which then booted the base of a snapshot.

**Cause.** The hook emptied the record at `migrate`, which libvirt also calls when no guest comes.

**Fix.** It does so at the `prepare` of the incoming QEMU. That costs nothing.

**Test.** The review's own script showed the bug, and passes. The project has no test of it yet.
