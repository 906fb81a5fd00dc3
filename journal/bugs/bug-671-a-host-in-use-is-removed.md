# Bug 671: `host remove` accepts a host that is still in use

**Fixed.** An independent review of the operator's tools found it. The host ran a stray copy, or still redirected packets, which other hosts then dropped.

**Cause.** The command looked only at the ledger's VMs.

**Fix.** If the host answers, its copies and the routes to it are judged as for a power-off. A silent host is removed as before.

**The first fix** took a host that is declared down to be past asking, although it had just answered. An independent review left that as a lead. The copies of any host that answers are now checked.

**Cost.** The command asks the host and the reflectors.

**Test.** `TestAHostThatHoldsACopyIsNotRemoved` and `TestAHostThatIsDeclaredDownIsNotRemovedWhileItSaysThatItRunsAVM`. No test covers the routes.
