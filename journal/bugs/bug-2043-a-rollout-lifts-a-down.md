# Bug 2043: a cancelled rollout lifts `host down --fenced`

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** A rollout closed the rack of a dead host that was declared down, and was cancelled. The host was no longer down, with no event, and blocked the next rollout.

**Cause.** A rollout reopens a rack by an undrain, which takes back `down` for each host that it opens. Only a rack that had had its command cordoned its dead hosts first.

**Fix.** Every reopening by a rollout first cordons the hosts that are declared down, unless they have come back from its command. That has an event.
An undrain that keeps silent hosts down was rejected: an operator who undrains just before the hosts are up would find them down afterwards.

**Cost.** Such a host needs `ferry uncordon` after its repair, as it would had the rollout finished its rack.

**Test.** `TestARackThatIsGivenBackOpensNoHostThatIsDeclaredDown`, which failed without the fix.
