# Bug 697: `ferry vm stop` misses a domain that libvirt has just started

**Fixed.** An independent review of stops and boots found it. Within a second or so of `virsh start`, a stop exited 0, and the guest ran on.

**Cause.** A stop went by the record and by Ferry's own copies, and not by the domains that libvirt runs unmanaged.

**Fix.** A stop or a reboot asks the domain's host first, and waits up to 30 s for Ferry to take such a domain back.
It is refused if that does not happen, if the domain has an edited interface, or if another host has reported the domain.

**Cost.** One more poll of the host for each domain that is stopped.

**Tests.** `cli.TestAStopMissesNoDomainThatLibvirtHasStarted` failed without the fix. `TestADomainIsTakenBackIfTheStoreHasRestartedWhileItsHostWasOff` has the case with libvirt.
