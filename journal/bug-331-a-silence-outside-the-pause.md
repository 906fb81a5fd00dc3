# Bug 331: a domain is silent outside its pause

Open. `TestNoDomainIsSilentForLongWhileItIsCopied` plays the scenario that shows it, and [the entry on domains' disks](local-disks-of-domains.md) has the runs.

The cause is not known. The silence comes about a second after QEMU begins to migrate, also with a shared disk. So the first suspect is the relay's first pass under emulation.
