# Bug 2100: a host whose agent or store is down starts another host's domain

**Found by** an independent review of the door; it was a known issue.

**What happened.** `virsh start` or `virsh create` ran a second copy.

**Cause.** The door took an error for proof that the domain was not the fleet's.

**Fix.** Each host keeps a copy of the index of domains, which its hook reads with no other process.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestNoHostStartsADomainWithoutItsClaim`.
