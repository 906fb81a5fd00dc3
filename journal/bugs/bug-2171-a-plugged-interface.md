# Bug 2171: an unattended fence misses an interface that was plugged after adoption

**State:** fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** A domain got an interface on the operator's bridge by `virsh attach-device`. Its host lost its main link, and Ferry cut the power.

**Cause.** The rule went by the ledger's count of such interfaces, which is from the last adoption or boot.

**Fix.** Every domain counts as having another link. Reporting the interfaces in each poll was suggested, but libvirt can plug one after the last poll, and a device that is passed through is a link too.

**Cost.** Without `--fence-one-link`, no host with a domain is switched off unasked, even if all its domains have joined tenants' networks.

**Test.** `TestFerryCutsPowerUnaskedOnlyOnProofOfEveryCondition`.
