# Bug 2042: an evacuation boots a VM that was already lost

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** A VM crashed, and was reported as `lost`. Its host died later, and the evacuation booted it.

**Cause.** `lost` was worked out from the host's latest answer, and so was forgotten when the host fell silent.

**Fix.** Before the event `vm.lost`, the leader stores that host's losses, each with its sequence. An evacuation names such a VM with the stopped ones, unless it has booted since or the store has been restored.

The host's last report would have needed no record. But a new leader does not have it, and it also lacks the guests that a dying host has just taken with it.

**Cost.** One write for each host that reports a loss. A guest that ends over 2 s before its host's agent does needs `ferry vm start --fenced`.

**Test.** `TestAnEvacuationBootsNoVMThatWasLostBeforeItsHostDied`.
