# Bug 777: a host that died before the upgrade keeps drains from being safe

**Open.** An independent review of the operator's tools found it, in two runs of two. [The fix of bug 275](bug-275-a-link-returns-without-its-agent.md) caused it.

**How it showed.** A host died with the agent of 8d6a4501, and the rest of the fleet was upgraded. A rollout's canary stayed `draining` for the 50 s that it was watched. 8d6a4501 finishes that rollout in 18 s.

**Cause.** A silent host is passed over only if its kernel takes pushed routes. That needs a key which the old agent never took, so `pushTo` fails for as long as the host is dead.
It holds up each place that a VM of one of the host's tenants has left, until `ferry host down`. A host that died before a rotation of the authority has no key either.

**Tries.** None. To pass such a host over, as 8d6a4501 does, would bring bug 275 back for it.

**Test.** `TestADeadHostKeepsNoDrainedPlaceUnsafe` has a marked case, and a control whose host died after its upgrade.
`TestASilentHostThatIsNotKnownToTakeRoutesKeepsAPlaceUnsafe` guards the other side.
