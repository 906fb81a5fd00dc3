# Bug 2102: a domain's old host starts it after `virsh migrate`

**Found by** an independent review of the door; it was a known issue.

**What happened.** `virsh start` on the source ran a second copy.

**Cause.** The ledger and the host's files still gave the domain to the source.

**Fix.** The source gives its claim up as the migrated guest ends there. It gets it back once every host has denied running the domain, or is fenced.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestAClaimLeavesAHostOnlyByItsWordOrAFence`.
