# Bug 2103: a domain starts elsewhere while its host is only declared down

**Found by** a reading of the rule for starts, while it was replaced.

**What happened.** After `ferry host down` without `--fenced`, any host could start the domain.

**Cause.** The leader took `Down` for a fence.

**Fix.** A claim passes only after a fence.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestAClaimLeavesAHostOnlyByItsWordOrAFence`.
