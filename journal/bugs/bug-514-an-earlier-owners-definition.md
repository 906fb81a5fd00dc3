# Bug 514: a domain boots from an earlier owner's definition

**Found by** an independent review of the operator's tools.

**How it showed.** In mid-upgrade a domain moved to a host of 85a756e2, and was edited there. `vm start` or an evacuation then booted the first host's definition and image, and the second host could start it too.

**Cause.** The ledger's copy was matched by UUID alone. An upgraded agent denied having any domain that had been shut off since before its upgrade.

**Fix.** The ledger's copy counts only if the present host saved it, or is an heir: a host that was given the domain to boot from that copy. Without heirs, an evacuation could not be repeated after a failed boot.
The leader has any other owner adopt and show the definition that its libvirt has. Only an agent that reads image logs may boot from the ledger's copy.

**Cost.** One more write to the store for each boot on another host. The domains of a dead host of 85a756e2 must be defined by hand.

**Test.** `TestNoDomainBootsFromTheDefinitionOfAnEarlierOwner`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
