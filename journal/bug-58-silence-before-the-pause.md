# Bug 58: silence before the pause is charged to no budget

**State:** fixed in part. Held frames are still charged to no budget.

**How it showed.** With one write stuck, the keeper held all of a guest's other disk requests for 9.9 s, as it waited to pause it. On steady storage with backing files,
a switch of the disk's path silenced a guest for up to 825 ms, under a policy of 400 ms. With one stuck queue, a guest gets no frame on its others for 3 s.

**Cause.** Each call that prepared the pause renewed the hold, and only the pause had a watchdog. The rehearsal of a switch left out the two reads that QEMU makes of each layer, with its main loop stopped.

**Fixed.**

- A hold of disk requests that is not ready within half of `max_silence` is let go (`disk/trial.go`). Another begins only once the requests that it waited for have finished, and after a rest as long as itself.
  After 10 s of that, the move aborts and names the disk. The holds before a switch, and before a migration is cancelled, had no limit at all, and now have the same.
- A rehearsal counts those reads.

An independent review found that a qcow2 image's hold took three round trips to the storage: the guest's requests, the header, and then the tables. Under a policy of 50 ms, an idle guest
could no longer move at 13 ms of latency. The header and the tables are now read at once, and wait only for writes. That limit had also hidden whether a rehearsal counts its reads: the test passed without that fix.

The test of the guest's other requests failed now and then in its set-up, before any hold. That was [bug 79](bug-79-an-answer-that-waits.md), which a read can meet if it is under way as the write begins.
The guest now begins to read once its write is stuck. What the test asserts is unchanged.

**Cost.** A move aborts if its guest's storage cannot once, in 10 s, finish the requests under way within half of `max_silence`, and for a qcow2 image answer a read after the last write. On slow storage, a disk with backing files stays on the served path more often.

**Still open.**

- Frames are held for up to 3 s while a queue is stuck, and the disk's requests with them. We considered letting them go and trying again, as for the disk, and did not build it: a TAP counts frames only for all its queues together, so a guest
  that is busy and starved would pass for a deaf one, and lose frames. The fix left to try is to count each queue's frames in the steering program, and to hold only the stuck queue.
- If the agent dies or loses its turn between preparing a pause and making it, frames and requests wait for a whole `max_silence`.
- The time of a hold is not taken off the pause's watchdog, so the two together can reach `max_silence` before any warm-up. A hold that is ready also lasts through the agent's current pass.
- A rehearsal goes by the mean time of the guest's requests, and by the policy of the boot or of the last move. The allowance for a kind of guest goes by the upper quartile, so one move in four is slower.

**Tests.** `TestWaitingForAPauseDoesNotStopTheGuestsOtherRequests`, `TestAHoldThatWaitsForAStuckRequestLetsTheOthersGo`, `TestHoldsThatNeverGetReadyAreGivenUp`, `TestAGuestOnSlowAndSteadyStorageCanBePaused` and `TestASwitchOnSteadyStorageKeepsThePolicy` pass.
`TestOneStuckQueueDoesNotSilenceTheOthersBeforeAPause` is marked as expected to fail.
