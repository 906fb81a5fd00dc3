# Bug 2172: `host down` of one host makes Ferry switch off another

**State:** fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** Two hosts were cut off together, and Ferry rightly left both on. The operator declared one down, and Ferry then cut the power of the other.

**Cause.** A host that was declared down passed for one without power. So did any closed host without a VM in the ledger.

**Fix.** Only a fenced host is skipped, or a closed one that has reported no guest and has no libvirt. The status of any other is read.

**Cost.** A dead host is left to the operator if a rack in maintenance went silent within 30 s of it, and still is.

**Test.** `TestFerryCutsPowerUnaskedOnlyOnProofOfEveryCondition`.
