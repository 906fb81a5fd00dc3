# Bug 1001: a restart of libvirtd counts as an edit

**Fixed.** An independent review of the fix of bug 963 saw it once. That fix had caused it.

**How it showed.** The evacuation of a transient domain without a USB controller was refused, for an edit that nobody had made.

**Cause.** Ferry hashes a transient domain's definition in libvirt's status file. libvirt gives `<controller type='usb' model='none'>` an alias at the start, and drops the alias when a new daemon reads the file.
We compared the file before and after a restart of libvirt 9.0, for a domain with a disk, a CD drive, VNC, a channel and a random number generator. Nothing else changed.

**Fix.** The hash leaves that alias out. That costs nothing.

**Test.** `TestOnlyAnEditChangesATransientDomainsDigest` has the case, and failed without the fix.
