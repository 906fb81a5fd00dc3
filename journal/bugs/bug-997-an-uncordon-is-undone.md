# Bug 997: a standby that was cut off cordons a host again

Fixed. An independent review of the fix of [bug 1080](bug-1080-a-host-joins-a-cordoned-rack.md) found it, and that fix caused it.

A host joins a cordoned rack and is uncordoned by name, both while the standby controller is cut off. When that controller later leads, it cordons the host again, with no event.

**Fix.** [The rack's cordon has a record](../rack-cordons.md), which lists the hosts that were uncordoned by name.

**Tests.** `TestAHostThatJoinsACordonedRackIsCordoned` and `TestARacksCordonHoldsEveryHostButThoseUncordonedByName`.
