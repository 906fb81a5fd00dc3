# Bug 96: a stopped keeper leaves a throttled VM stalled

**State:** fixed.

**How it showed.** An independent audit found it. Its story `limits-slowdown` sent SIGSTOP to a source's keeper while that throttled a stand-in with a `max_slowdown` of 0.7. The VM stood still for all of the 3 s until SIGCONT (P34).
The move then committed. In an earlier run the same fault cost nothing. A frozen or killed agent cost nothing in either.

**The cause.** The keeper begins each stall of a millisecond, and ends it too. The throttle's lease guards against a silent agent, but it is the keeper that reads the lease.

**The fix.** The agent renews a throttle every 10 ms. Once it has had no answer for 20 ms, it sends the hypervisor SIGCONT itself, and repeats that until the lease has run out (`vm/keeper/stallguard.go`).
So the keeper ends a stall without its agent, and the agent without its keeper. That covers keepers of earlier versions too. If both fail within the same 20 ms, the stall still lasts until the keeper runs again.

The signal cannot run a copy that has been paused or released since, because [a pause is a message](../gate.md#pausing-is-a-message-and-stalling-is-a-signal), which no signal undoes. A libvirt domain's released copy is held by SIGSTOP, but no domain is throttled.

A keeper that wakes tells a stand-in of at most 20 ms of stall. The stand-in would otherwise give up the writes of all the time in which it had been running.

A timer in the kernel was considered. Only the hypervisor could own one that signals it, so QEMU would have to make a system call for each throttle.

**What it cost.** An agent has one more descriptor for each VM that it throttles. An agent that is late with an order may cut one stall short.

**Tests.** `TestAStallEndsWithoutItsKeeper`, `TestAGuardThatActsLateRunsNoPausedStandinOrQEMU`, `TestAGuardEndsWithItsThrottle` and `TestAGuestIsNotToldOfAStallThatItsAgentHasEnded` in `internal/vm/keeper`.

An independent review played `limits-slowdown` once more on the fix, and it passed, stopped keeper included. `TestAStallEndsWithoutItsKeeper` failed with the guard taken out, and passed 45 times under the race detector on crowded cores. A throttled QEMU was not tried.
