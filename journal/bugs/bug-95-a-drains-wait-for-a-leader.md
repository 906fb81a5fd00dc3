# Bug 95: a drain's deadline leaves out the wait for a leader

**State:** fixed.

**How it showed.** In an independent review, `ferry drain r0 --deadline 3s` was given while no controller ran. One led 5 s later, and the drain then moved every VM and exited 0, after 7 s. A move would have been refused.

**Cause.** A drain or a return without `--id` first lists the jobs, to find an equal one. That call did the waiting, and the deadline counted from the next.

**Fix.** The command notes the time before its first call, and the client counts from that (`client.GivenAt`).

**Cost.** Such an order is now refused if the wait has left too little of its deadline.

**Test.** `TestADrainsDeadlineIncludesTheWaitForALeader`.
