# Bug 2002: two hosts start one stopped domain

**Found by** three independent reviews.

**What happened.** `virsh start` succeeded on two hosts, at once or in turn, with every daemon up.

**Cause.** The door believed the record's `Stopped`, and claimed nothing. [Bug 1400's fix](bug-1400-starts-and-boots.md) had closed the cases that were reported, but not two starts while the owner was declared down.

**Fix.** The leader lends a claim to one host at a time, whatever has become of the owner.
[Claims](../claims.md) has the options, the costs and what is left.

**Tests.** `TestAClaimLeavesAHostOnlyByItsWordOrAFence`.
