# Bug 515: a wipe loses domains, and a restore sends them back

**Found by** an independent review of the operator's tools.

**How it showed.** After a restore and a power cut, a domain booted its old image on its former host. After a wipe, domains lost their autostart flags and their addresses.

**Cause.** Neither hosts nor controllers kept a running domain's record on disk.

**Fix.** Both keep it as they keep a guest's, and a release notes the hosts that are away, as a deletion does. A host puts its record back before it takes a domain for released.
No domain boots or is confirmed from a restored record until the store has recovered.

**Cost.** After a restore, a silent host must be fenced with `host down` before a domain boots.

**Test.** `TestDomainsOutlastAWipeAndAPowerCut`. A first version wiped only one of three members, and so passed without the fix. `TestADeadHostHoldsUpNoDomainAfterTheStoreRestarts` shows that a restart which loses nothing needs no fence.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
