# Bug 2150: a drain hangs until its deadline if the destination's link for moves dies in the pause

**State:** fixed, but not for a link that dies while a retry compares the memories. That stage sends nothing for long, so it still waits for TCP's two minutes.

**How it showed.** An independent review of the core cut that link for good while the last pages were sent. The keeper resumed the VM, but the attempt lasted until the drain's deadline, although two other hosts were free.

**Cause.** The heartbeats cross the main link, and went on. The watch for a pass that sends nothing left out the last pass, and the deadline is not applied in a pause.

**Fix.** That watch covers the last pass too, for guests and for domains, and blames the destination.

**Cost.** None. The attempt still lasts 20 s, as it does if the link dies in a hot pass, against 1.5 s with one network. Ending a channel whose redial keeps failing would shorten both, and was not tried.

**Test.** `TestADrainLeavesADestinationWhoseLinkForMovesDiesInThePause`, which ended `partial` without the fix. No test covers a domain.
