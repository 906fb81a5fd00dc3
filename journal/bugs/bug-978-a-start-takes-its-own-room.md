# Bug 978: a start that a new leader finishes is blocked by its own room

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** The leader died during `vm start`. The next found no room on the empty host for 30 s, and gave up.

**Cause.** A new leader marked the VM of every stored goal as rebooting. Since bug 540's fix that reserves room, for which only a reboot gets credit.

**Fix.** Any other goal only keeps its host from being called safe.

**Cost.** None.

**Test.** `TestAStartThatANewLeaderFinishesDoesNotTakeItsOwnRoom`, which failed without the fix.
