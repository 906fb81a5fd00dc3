# Bug 777: a host that died before the upgrade keeps drains from being safe

**Closed.** Every agent that this release upgrades from takes pushed routes, and a rotation is fixed. An independent review of the operator's tools found it, in two runs of two. [The fix of bug 275](bug-275-a-link-returns-without-its-agent.md) caused it.

**How it showed.** A host died with the agent of 8d6a4501, and the rest of the fleet was upgraded. A rollout's canary stayed `draining` for the 50 s that it was watched. 8d6a4501 finishes that rollout in 18 s.

**Cause.** A silent host is passed over only if its kernel takes pushed routes. That needs a key which the old agent never took, so `pushTo` fails for as long as the host is dead.
It holds up each place that a VM of one of the host's tenants has left, until `ferry host down`.

**Rotations.** A host that died before a rotation has a key of the former authority. Controllers now keep that authority, and the ledger says whose key each host has, so the leader pushes under both keys.
The host counts the frames under the wrong one as `forged_server`.

`TestASilentHostGetsRoutesUnderTheKeyThatItLastTook` covers that, and [bug 903](bug-903-routes-under-an-old-key.md). An independent review had the leader always push under its own key, and both cases failed.
When it did so only for a key that it did not know, just the case of bug 903 failed.

**Why an upgrade has no fix.** The old forwarder takes routes only from its agent. If only its link returns, nothing that the upgraded fleet sends can change its table, and until then it looks just like a dead host.
So Ferry must either ask an operator, or call a place safe that may not be. It asks: the check names the host and `ferry host down`.

**Test.** `TestADeadHostKeepsNoDrainedPlaceUnsafe` covers a host that takes pushed routes.
`TestASilentHostThatIsNotKnownToTakeRoutesKeepsAPlaceUnsafe` guards the other side.
