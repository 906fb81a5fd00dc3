# Bug 147: a deleted VM that a restore has brought back boots with another's virtual IP

**State:** fixed.

**How it showed.** An independent review deleted a VM after a backup, gave its address to a new VM as a virtual IP, and restored the backup. The old VM could be started, and took that address's traffic. `ferry audit` found nothing.
The same went for an old VM's virtual IP that had become a new VM's own address.

**Cause.** The check of [bug 12](bug-12-restored-settings.md), and the audit, compared only VMs' own addresses.

**Fix.** Both also compare each VM's virtual IPs with the others' own addresses. Two VMs may still share a virtual IP.

**Cost.** None.

**Test.** `TestNoVMBootsIfOneThatRunsHasItsAddressAsAVirtualIPOrTheReverse`.

Another review repeated the case. Both starts were refused, and the audit named both pairs. VMs of release 0.1 that share a virtual IP still reboot, and pass the audit. The test fails without the fix.
