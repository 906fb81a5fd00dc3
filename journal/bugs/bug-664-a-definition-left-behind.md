# Bug 664: a definition that is left behind can be started

**Found by** an independent review of libvirt's connector.

**How it showed.** A domain with saved memory was booted elsewhere with `--lose-state`. Its old host kept the definition. After an aborted move back, `virsh start` ran a second copy there.

**Cause.** libvirt undefines a domain with saved memory only if told to delete that. And a move took any definition that it found for an operator's own, and put it back without a hold.

**Fix.** Ferry deletes the saved memory with the definition, since it is older than the disks. A host removes a definition that it is holding back before it stages a copy, and refuses the move if it cannot.

**Cost.** The saved memory of a domain that has booted elsewhere is gone.

**Test.** `TestNoHostKeepsADomainThatHasBootedElsewhere`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
