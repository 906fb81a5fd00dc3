# Bug 216: a damaged VM is not marked if its new host is away for 5 s

**State:** fixed. The source goes on telling the new host for a day, after its move has ended.

**How it showed.** An independent review planted a write at the commit in a lab, and cut the source from the destination for 7 s. The move said `damaged`.
The VM's next move exited 0 and said `verified`, although the runbook says that Ferry will not move such a VM.

**Cause.** The source told the destination as a step of the move. A move must end, so that step gave up after 5 s.

**The fix** separates the two waits. The move still waits up to 5 s, and the message is repeated in the background until the destination confirms it.
A longer wait in the move was considered and not tried: it would hold back the report of the damage, and the source's memory.
[Bug 218](bug-218-a-damaged-vm-moves-on.md) is what remains.

**Test.** `TestANewHostThatIsAwayUntilTheMoveHasEndedStillHearsOfAMissedWrite` in `agent`.
