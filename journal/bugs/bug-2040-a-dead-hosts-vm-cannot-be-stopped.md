# Bug 2040: a dead host's VM cannot be left off

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** The runbook's `ferry vm stop` failed for a VM that an evacuation had found no room for. The repeated evacuation booted it in the room that another VM needed.

**Cause.** A stop knew only that the VM's host was silent.

**Fix.** While the host's fence stands, a stop marks the record as stopped, by the steps that an evacuation takes. A host that is only declared down, or an open move, still refuses it.

**Cost.** None.

**Test.** `TestAFencedHostsVMCanBeLeftOff`.
