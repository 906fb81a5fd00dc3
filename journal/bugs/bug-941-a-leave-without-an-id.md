# Bug 941: a hook's `leave` has no ID after a boot

Fixed. An independent review left it as [a lead](../leads-of-domains-and-tools.md), and one run in a lab showed it.

**How it showed.** `leave` had an empty `FERRY_MOVE` after `ferry vm start --at`.

**Cause.** The new host chose the boot's ID at random.

**Fix.** Both hosts derive it from the domain's UUID and its record's sequence.

**Cost.** A host that returns only after the domain has moved on gives `leave` an ID that no `prepare` had.

**Test.** `TestALeaveFollowsTheBootOfATransientDomainOnAnotherHost`.
