# Bug 863: a drain does not name a stopped transient domain whose local disk stays

Fixed. It was a lead of an independent review of local disks.

**How it showed.** A drain exited 0 without a word of the domain, which only the drained host can boot.

**Cause.** libvirt forgets a transient domain as it ends, and the host took that for a domain without local disks.

**Fix.** Such a domain's image log is beside its local disk. The host goes by that, so the drain and its dry run name the domain, and say to start it and then move it.

**Cost.** A domain that has no image log is still not named.

**Test.** `TestADrainNamesAStoppedTransientDomainWhoseDiskStays` failed without the fix.
