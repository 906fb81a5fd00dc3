# Bug 660: a transient domain boots with an older TPM

**Found by** an independent review of libvirt's connector.

**How it showed.** `ferry vm start` of a transient domain replaced the TPM state on its host by the ledger's older copy.

**Cause.** `addTPM` returned its obstacle before it took a running TPM out of the definition to be saved. A boot from the ledger's copy then restored every file in it.

**Fix.** No saved definition has a running TPM. Before a boot from the ledger's copy, the domain's host replaces each firmware file in that copy by the one that it has now.

That uncovered a second case. Without `persistent_state='yes'`, libvirt deletes a transient domain's TPM when the domain ends, and the older copy had hidden that. Such a domain is not rebooted, and boots only with `--lose-state`.

**Cost.** One more call to the host in such a boot. A transient domain with such a TPM must be made persistent before `ferry vm reboot`.

**Tests.** `TestATransientDomainBootsWithItsLatestTPM` and `TestATransientDomainLosesItsTPMOnlyByConsent`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
