# Bug 2132: a new leader forgets a host's clone, and other calls reach it

**State:** fixed, once the clone is known.

**Found by.** Reading, after [bug 6](bug-06-second-machine.md).

**How it showed.** Only in tests with fake agents. A new leader believed whichever machine answered first, and listed the host's VMs as lost. A clone could also confirm that a VM was absent.

**Cause.** The clone was known only to one leader's memory, and only its answers to polls were checked.

**Fix.** The leader stores the clone's boot with the hosts that have vouched. It names that boot in every request, and the agent of that boot refuses them all.

Naming the true boot instead would also stop an unknown clone. But every call after a real reboot would then fail until the next poll, which believes the newcomer anyway: a clone that starts as its host falls silent cannot be told from a reboot.

**Cost.** A change of leader no longer clears a wrong verdict. Reboot that machine, or run `ferry host down` and `ferry host up`. An agent of 0.3.0 ignores the name.

**Test.** `TestANewLeaderKnowsOfAClone` and `TestNoCallReachesTheAgentOfAKnownClone`. No two real machines were tried.
