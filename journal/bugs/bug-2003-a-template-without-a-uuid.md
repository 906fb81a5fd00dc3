# Bug 2003: a domain that is made again from its template runs twice

**Found by** independent reviews of the design and of other products' bugs.

**What happened.** A template with the same name and disk, and no UUID, started beside the adopted domain. The audit passed.

**Cause.** Every guard knew a domain by its UUID alone.

**Fix.** Two domains are the same VM if they share a key: the UUID's, or a writable disk's. The hook, the leader's boots and the audit all go by those keys.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestNoHostStartsADomainWithoutItsClaim` and `TestTwoDomainsAreTheSameVMIfTheyWriteOneDisk`.
