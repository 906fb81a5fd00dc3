# Bug 1082: a host joins a cordoned rack while no controller runs

**Fixed.** It is what the fix of [bug 1080](bug-1080-a-host-joins-a-cordoned-rack.md) leaves, and was found by reading that fix.

**How it shows.** A host joins a cordoned rack, and every controller starts afresh before a leader has cordoned the host. The host stays open and may take VMs. A new `ferry host check` refuses the rack.

**Cause.** The ledger looks the same for that host as for one that an operator has uncordoned by name.

**Fix.** [The rack's cordon has a record](../rack-cordons.md), which lists the hosts that were uncordoned by name.

**Tests.** `TestAHostThatJoinsACordonedRackIsCordoned` and `TestARacksCordonHoldsEveryHostButThoseUncordonedByName`.
