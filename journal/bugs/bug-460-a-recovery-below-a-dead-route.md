# Bug 460: a recovered VM stays deaf behind its dead destination's route

Fixed. [The audit](../audit-of-0.2.md) found it, because the exploration of the handover assumed a repair that the controller did not make.

**How it showed.** After three restores, `ferry recover --fenced` resumed a VM with a sequence below that of its dead destination's route. It exited 1, and the VM stayed deaf.

**Cause.** The repair of routes was not told of the operator's `--fenced`.

**Fix.** It is told.

**Test.** The audit's story `store-recover-outbids`.
