# Bug 57: an older sequence wins

**State:** fixed.

**A restart forgot tombstones.** An agent that restarted, and heard first from a reflector that was cut off from the store, took a deleted VM's route again. The kernel had kept nothing of the
tombstone. It now keeps them in a table of their own, and a new agent starts from those too. That costs about 100 bytes of the kernel's memory for each deleted VM.
`forwarder.TestADeletedVMsRouteDoesNotReturnAfterARestart` shows it.

**A sequence that a source had redirected by was used again.** The destination B says `Committed`, and the source A installs B@6. B's agent restarts, and the copy dies before it has run. The move was aborted
at sequence 5, so the next move, to C, got 6 again. If B's address was lower than C's, A kept B@6, and its VMs reached the moved one only by way of B.

A source that has redirected now resumes under sequence 7, and its claim writes that, as a recovery's does. The store has always allowed that write, and the VM does not wait for it. A source whose agent has
restarted learns from the kernel's table whether it had redirected. The copy may die before its claim lands, so a fresh boot from an open move gets 8.

**Cost.** Such an abort sends every endpoint one route. No format has changed.

**Tests.** In `handover`: `TestASequenceThatASourceHasRedirectedByIsNotUsedAgain`, `TestASourceNeverResumesBelowARouteThatItHasInstalled` and `TestAFreshBootIsAboveASourceThatHasSkippedASequence`.
The exploration now follows redirects too. `agent.TestASourceThatRestartsOutbidsTheRouteThatItHadRedirectedBy` has real agents and keepers.

An independent review read the other ways to an abort, restarts of the source, and an older store or controller beside it, and found nothing.
