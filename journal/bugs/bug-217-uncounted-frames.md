# Bug 217: uncounted frames are reported as none dropped

**State:** fixed. A move says that no frame was dropped only if both hosts have counted.

**How it showed.** An independent review cut a source from its destination at the commit. The destination's count never came, and the move reported `dropped: 0`.

**Cause.** The source added zeros for a destination that was silent for 500 ms, had restarted, or was of the previous release. A job's summary also said
"no port dropped any" when only some of its moves had a count.

**The fix.** Such a move has no `frames`, and a summary of the other moves names its VM. Drops at the source are still reported, since they prove a loss. That figure is then a lower bound.
A flag for a partial count was considered and not tried: a script that did not know the flag would still read the zero.

**Tests.** `TestAMoveReportsNoDropsOnlyIfBothPortsWereCounted` in `agent/source`, and `TestAJobSaysThatNoPortDroppedAFrameOnlyIfEveryMoveWasCounted` in `cli/show`.
