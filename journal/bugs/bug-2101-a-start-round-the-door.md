# Bug 2101: a client that goes round the door starts a second copy

**Found by** an independent review of the door; it was a premise.

**What happened.** A client that came by TCP, or had connected before the door stood, was never asked.

**Cause.** Only the door judged another host's domain.

**Fix.** The hook judges, and every start passes it.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestNoHostStartsADomainWithoutItsClaim`.
