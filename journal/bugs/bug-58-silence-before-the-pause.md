# Bug 58: silence before the pause is charged to no budget

**State:** fixed.

**How it showed.** With one write stuck, the keeper held all of a guest's other disk requests for 9.9 s, as it waited to pause it. On steady storage with backing files,
a switch of the disk's path silenced a guest for up to 825 ms, under a policy of 400 ms. With one stuck queue, a guest got no frame on its others for 3 s.

**Cause.** Each call that prepared the pause renewed the hold, and only the pause had a watchdog. The rehearsal of a switch left out the two reads that QEMU makes of each layer, with its main loop stopped.

**The fix.**

- The holds of disk requests and of frames have one clock, in the keeper (`vm/qemu/hold.go`, `disk/trial.go`). Unless the pause has begun within half of `max_silence`, both are let go, ready or not, whatever has
  become of the agent. Another hold begins after a rest, and once the requests that the last one waited for have finished. The holds before a switch, and before a migration is cancelled, have the same limit.
- The keeper tells the agent how long the hold has lasted. The pause's watchdog, and the time at which the handover is overdue, are their usual shares of what is left (`precopy.LeftForPause`).
- A pause that comes after its hold was let go is refused, where it used to hold again for seconds. It counts as one of the move's five late pauses. The agent begins no pass that the hold would not outlast.
- Short holds alone failed: an emulated guest that had a quarter of a core never took its backlog in one, and most of its moves were aborted. So after a hold has been let go, a guest that is behind on every queue has only
  its frames held, until a queue runs empty. That delays nothing, since new frames would wait for the earlier ones anyway, so the clock starts only then. A guest that stays far behind on some queues, and not on others, cannot be moved until it has caught up or its `max_silence` is raised, since the hold would silence the others.
- A deaf queue is found across many short holds (`guesttap/deaf.go`). A TAP counts frames only for all its queues together. So the same queues must be left waiting, with no frame taken in the second half of any hold,
  for 3 s in all. A guest that is only slow starts that count again. The working queues are still drained to their markers.
- A rehearsal counts those reads. A qcow2 image's header and tables are read at once, and wait only for writes, so that a hold needs one round trip to the storage.

An independent review found three faults in the catching up, which are mended. If the guest caught up at once and its disk was not ready, its frames were held with no clock, and for good if the move then aborted.
A guest that took a frame now and then could catch up until the move's deadline; it now has the same 30 s. And a marker that waited wound the clock back.

**What is a forecast, and not a limit.** Nothing can cut short a switch, since QEMU's main loop is stopped, nor a guest's warm-up, which follows the commit. Ferry refuses either if it is expected not to fit.
A switch is expected to take as long as its rehearsal, and a warm-up as long as the upper quartile of its kind's.
[The promises](../../docs/promises.md) name both as exceptions.

**The hold and the warm-up.** The hold was at first charged to the pause's watchdog, but not to the warm-up. So a move that was admitted with 40 ms of 50 could be silent for 60, and for 55 with no hold at all if its pause was slow. Now:

- A guest is not paused if its hold, its expected pause and its warm-up together exceed `max_silence`. The keeper lets the hold go, and the move tries again. It is aborted after 15 such holds, which take about 10 s, and gives the three times.
- The watchdog also leaves room for the warm-up.
- The forecast of a guest that has a warm-up includes a hold of 2 ms, so the dry run refuses one that leaves no room for any. That figure is a guess. A guest whose holds are always longer, as on slow storage, is found out only by its move.

Two emulated guests with the default policy, one of them with a disk, made eight moves of eight on three busy cores, with nine pauses. Their silences could not be judged there: they exceeded 50 ms without any move.

An independent review moved two such guests twelve times each, on three crowded cores. Every move committed at its first attempt, with 30 pauses in all, and with 29 before this change.

**A later review** found that the agent took the hold of an earlier pause for one that was still on. It then made no pass while it waited for the destination to check its disk, so after one late pause, slow storage there made the next ones late too
(`TestAnEarlierHoldDoesNotStopThePassesWhileTheDestinationChecksItsDisk`).

**Cost.** A move aborts if its guest cannot once, within half of `max_silence`, finish its disk requests (tried for 10 s) and take its frames (30 s). A pause after a long hold has as little as a quarter of `max_silence`.
A guest with a warm-up has less still: 20 ms and not 25, if it is emulated and has the default policy. It is refused if its forecast is within 2 ms of `max_silence`.
A guest with one stuck queue is paused after about 6 s, and not 3. On slow storage, a disk with backing files stays on the served path more often. A keeper's request and its reply each have a new field. Older keepers hold as before.

**Tests.** `TestOneStuckQueueDoesNotSilenceTheOthersBeforeAPause`, `TestAGuestThatIsAlwaysBehindIsNotTakenForDeaf`, `TestAGuestThatIsFarBehindCatchesUpBehindAHold`, `TestCatchingUpBeginsNoHoldThatItDoesNotReport`,
`TestAQEMUGuestCannotCatchUpForEver`, `TestAQEMUGuestsMarkerDoesNotWindBackItsHold`, `TestAHoldEndsWithinHalfOfMaxSilenceHoweverOftenItIsRenewed`, `TestAHoldThatIsReadyIsLetGoUnlessItIsKept`,
`TestAHoldIsChargedToItsPauseAndOneThatHasLapsedIsTriedAgain`, `TestAHoldLeavesRoomForTheWarmUp`, `TestWaitingForAPauseDoesNotStopTheGuestsOtherRequests`, `TestAHoldThatWaitsForAStuckRequestLetsTheOthersGo`, `TestHoldsThatNeverGetReadyAreGivenUp`,
`TestAGuestOnSlowAndSteadyStorageCanBePaused` and `TestASwitchOnSteadyStorageKeepsThePolicy`.
