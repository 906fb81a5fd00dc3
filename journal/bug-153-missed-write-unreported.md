# Bug 153: a missed write is not reported if the source is away at the commit

**State:** fixed in part. An event reports the write, but the command still exits 0.

**How it showed.** An independent audit found it. It planted a write that tracking could not see, and froze, restarted or cut off the source's agent at the commit. `ferry move` exited 0, and the move's event was a plain `committed`.
The source made its check when it was back, but only its log and its metric told of the damage.

**Cause.** A move that the ledger shows as settled ends when contact with its source is lost. Its report then has no digests, which passed for a check that had found nothing. The late result went only to the destination, which marked its copy and told nobody.

**Fix.** The destination's mark says that the copy is damaged, its status shows that, and the leader appends the event `vm.damaged`. The command says for which VMs no check was reported.
Waiting for the source was considered and not tried: it may never come back, so any limit would leave the same gap, and would delay every drain whose source has died.

**Cost.** A field in the agent's status, and one in a copy's label. Each new leader repeats the event.

**What is left.** The command has exited 0 by then, and the job's history is not corrected.
The event needs an agent with this fix on the destination, and the source tries to reach that for only 5 s, as in [bug 15](bug-15-missed-write-committed.md). The alert `FerryMemoryMismatch` needs neither.

**Tests.** `TestAMissedWriteIsReportedAlthoughItsSourceWasAwayAtTheCommit` and `TestAVMThatHasMovedWithAMissedWriteIsMarkedOnItsNewHost`. `TestAJobShowsTheFailedCheckOfASourceThatWasAwayAtTheCommit` is expected to fail.

**Checked.** An independent tester repeated the audit's three cases. Each gave one `vm.damaged`, and still exit code 0. With no missed write, a restart of the source gave no such event.
