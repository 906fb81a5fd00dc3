# Bug 663: an arrival overwrites a renamed domain's UEFI variables

**Found by** an independent review of libvirt's connector.

**How it showed.** After `virsh domrename db renamed`, another `db` came to that host, and took over `db_VARS.fd`.

**Cause.** A file counted as a domain's own if it had the domain's name. libvirt does not rename the file with the domain.

**Fix.** If the file exists, a dry run, a move and a boot ask whether any other definition on the host has it. The refusal says how to give that domain a file of its own.

**Cost.** A host that has the file, as after an earlier stay, reads its other domains' definitions.

**Test.** `TestNoArrivalOverwritesTheVariablesOfARenamedDomain`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
