# Bug 1700: a drain ends `partial` as its dead host is fenced

**State:** fixed.

**How it showed.** In the simulation, a drain waited for a host that was off. The host was fenced and evacuated, and the drain ended `partial` eight milliseconds before the fence's event.

**Cause.** `ferry host down --fenced` and `ferry host fence` declared the host down, and then recorded the fence. A drain gives up at once on the VMs of a host that is down, and passes over those of one that is fenced. A turn between the two writes saw only the first.

**Fix.** The fence is recorded first. It has no effect on a drain until the host is down.

**Test.** `TestDeadHostsAreFencedAndNoOthers` failed for seven of its forty seeds without the fix.
