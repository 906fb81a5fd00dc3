# Bug 1002: an undefined domain boots from its deleted definition

**Fixed.** A test for bug 1000 found it, and so did an independent review of disks and domains.

**How it showed.** A running domain was undefined, and then had a disk swapped. A reboot, an evacuation, or a stop and a start exited 0, and booted it with the old disk.

**Cause.** Ferry saved the inactive XML. After `virsh undefine`, libvirt 9.0 goes on showing the deleted definition as that, and no later hot plug changes it.

**Fix.** Ferry saves a transient domain's running definition. For a domain from `virsh create`, we found the two texts equal.

**Cost.** An undefined domain now boots like any transient one, so with the CPU model that libvirt had chosen for `host-model`.

**Test.** `TestAnUndefinedDomainStartsAgainWithTheDisksThatItHadLast` failed without the fix.
