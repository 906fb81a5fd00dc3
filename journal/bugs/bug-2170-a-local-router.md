# Bug 2170: an unattended fence kills a VM that serves through its host's router

**State:** fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** A draining host lost its main link. A client went on reaching its VM through an external VM on a second interface, until Ferry cut the power.

**Cause.** The search for links that Ferry cannot probe skipped external VMs.

**Fix.** An external VM keeps its host on, unless the operator has set `--fence-one-link`. For the same reason, a third-party endpoint that the reflectors do not hear counts as cut off with the host: it may be the gateway of an island. That part has no test of its own.

**Cost.** Such a host is left to the operator.

**Test.** `TestFerryCutsPowerUnaskedOnlyOnProofOfEveryCondition`.
