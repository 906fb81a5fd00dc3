# Bug 57: an older sequence wins

**State:** fixed in part.

**A restart forgot tombstones. Fixed.** An agent that restarted, and heard first from a reflector that was cut off from the store, took a deleted VM's route again. The kernel had kept nothing of the
tombstone. It now keeps them in a table of their own, and a new agent starts from those too. That costs about 100 bytes of the kernel's memory for each deleted VM.
`forwarder.TestADeletedVMsRouteDoesNotReturnAfterARestart` shows it.

**A sequence that a source has redirected by is used again. Open.** The destination B says `Committed`, and the source A installs B@6. B's agent restarts, and the copy dies before it has run. The move is aborted
at sequence 5, so the next move, to C, gets 6 again. If B's address is lower than C's, A keeps B@6, and its VMs reach the moved one only by way of B. This has been shown on the state machines only.

The fix left to try is for such an abort to skip a sequence, as a recovery does. That changes what the store lets a host write, and has not been attempted. Answering `Unknown` instead would leave in doubt a VM that can safely run.
`handover.TestASequenceThatASourceHasRedirectedByIsNotUsedAgain` and `handover.TestASourceNeverResumesBelowARouteThatItHasInstalled` are expected to fail.
