# Bug 680: a host's drain inside a rollout's command holds nothing

**Fixed.** An independent review of the fixes to rollouts and commands found it. The command drained a faulty host, was told that it was safe, and the rollout then filled it.

**Cause.** The fix of bug 531 turned a drain of the rack into a check, and did the same for each of its hosts.

**Fix.** Only a drain of the rack is a check. A command that drains every one of its hosts counts as having taken the rack over, so the canary stops the rollout, and no other rack is left closed.

**Cost.** None.

**Test.** `TestADrainOfAHostInsideARolloutsCommandHoldsIt` and `TestACommandThatDrainsEachOfItsHostsClosesNoOtherRack`.
