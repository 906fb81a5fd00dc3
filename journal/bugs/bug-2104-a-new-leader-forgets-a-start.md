# Bug 2104: a new leader forgets a start on another host

**Found by** a reading of the rule for starts, while it was replaced.

**What happened.** If the borrower's agent and the leader both died, the next leader let the domain's own host start it too.

**Cause.** Only the borrower's reports showed the start, and a new leader has none from a silent host.

**Fix.** The loan is in the ledger before the start goes on.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestAClaimLeavesAHostOnlyByItsWordOrAFence`.
