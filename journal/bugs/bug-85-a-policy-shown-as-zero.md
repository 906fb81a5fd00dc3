# Bug 85: a job's summary gives a VM's `max_slowdown` as 0

**State:** fixed.

**How it showed.** In a drain on an overloaded machine, the leader changed four times. The summary said of four VMs that each had been stalled for up to 81% of its time, "and its max_slowdown is 0".
Their `max_slowdown` was 0.9, and the judge found it kept.

**The cause.** A job's record leaves each VM's policy to the task's own document, which is written later. If the leader goes before that, and the move ends before the next one takes it up, the task has no policy. The summary showed that as zero.
This was read from the logs and the code, and not played again.

**The fix.** Without a policy, the summary gives only the stall. It cost nothing.

**The test:** `TestAPolicyThatIsNotOnRecordIsNotShownAsZero`.
