# Bug 667: a domain is shut down for a restart that its disk cannot follow

**Found by** an independent review of libvirt's connector.

**How it showed.** `--if-stuck restart` shut a domain down, found that its local disk could not be copied, and booted it on its old host.

**Cause.** The checks before the shutdown took the copy for granted.

**Fix.** They now make the dry run of a stopped domain's copy, on both hosts. A host describes a running domain for that as if it were shut off.

At first that left a disk on tmpfs. Such a disk ties its domain to a host, but the mover answers that there is no local disk to copy, and that passed for consent. It is now a refusal.

The drain's own dry run then still planned the restart. A plan now makes the same check for each host that it tries (`jobs.CheckDisksCouldFollow`), so the drain is refused before it begins.

**What stays.** An agent of 8d6a4501 cannot be asked.

**Cost.** Two more calls before such a restart, and two for each host that its plan tries.

**Test.** `TestNoDomainIsShutDownForARestartIfItsDiskCannotFollow` and `TestNoDomainIsShutDownForARestartIfItsDiskIsInMemory`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
