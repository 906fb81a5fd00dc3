# Bug 693: one lab's move refuses another lab's domain of that name

**Fixed.** The gate showed it, once.

**Cause.** A destination keeps `virsh start` away with a directory in place of the domain's saved memory. A scenario's agents see this machine's `/var/lib/libvirt`, and the check for saved memory took that directory for a file.

**Fix.** The check passes over a directory, which a crash could also leave on a real host. A lab with domains hides that path.

**Cost.** None.

**Test.** None aims at it.
