# Bug 2176: an unfinished fence acts again on a host that has been repaired

**State:** fixed.

**Found by.** An independent test of the operator's tools.

**How it showed.** Ferry fenced a host, whose VM found no room. The host was repaired, and later lost power again. Ferry fenced and evacuated it with no order, and no event.

**Cause.** Only a complete evacuation ended a fence, and an unfinished one needs no order for a day.

**Fix.** A fence ends once its host answers. Ending it with the Down mark was dropped: a rollout lifts that mark when it reopens a rack, and the fence's VMs may still be waiting for that room.

**Cost.** With a fence agent, the leader reads one small document every 2 s.

**Test.** `TestAnUnfinishedFenceEndsWhenItsHostReturns`.
