# Bug 96: a stopped keeper leaves a throttled VM stalled

**State:** open. It was found late, and no fix has been tried.

**How it showed.** The audit's story `limits-slowdown` sent SIGSTOP to a source's keeper while that throttled a stand-in with a `max_slowdown` of 0.7. The VM stood still for all of the 3 s until SIGCONT (P34).
The move then committed. In an earlier run the same fault cost nothing. A frozen or killed agent cost nothing in either.

**The cause.** The keeper begins each stall of a millisecond, and ends it too. The throttle's lease guards against a silent agent, but it is the keeper that reads the lease.

**What a fix needs.** A stall must end without its keeper: by a timer in the kernel or the hypervisor, or by an agent that misses the keeper's answers.
Such an end must never resume a copy that has been paused or released since, or the VM could run twice.

**The test:** `TestAStallEndsWithoutItsKeeper`, which is marked as expected to fail. Only a stand-in was tried.
