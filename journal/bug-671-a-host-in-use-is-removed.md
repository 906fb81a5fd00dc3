# Bug 671: `host remove` accepts a host that is still in use

**Fixed.** An independent review of the operator's tools found it. The host ran a stray copy, or still redirected packets, which other hosts then dropped.

**Cause.** The command looked only at the ledger's VMs.

**Fix.** If the host answers, its copies and the routes to it are judged as for a power-off. A host that is silent or declared down is removed as before.

**Cost.** The command asks the host and the reflectors.

**Test.** `TestAHostThatHoldsACopyIsNotRemoved`. No test covers the routes.
