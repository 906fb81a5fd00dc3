# Bug 153: a missed write is not reported if the source is away at the commit

**State:** fixed. A move whose check is unreported is `pending`, and its command exits 4.

**How it showed.** An independent audit found it. It planted a write that tracking could not see, and froze, restarted or cut off the source's agent at the commit. `ferry move` exited 0, and the move's event was a plain `committed`.
The source made its check when it was back, but only its log and its metric told of the damage.

**Cause.** A move that the ledger shows as settled ends when contact with its source is lost. Its report then has no digests, which passed for a check that had found nothing. The late result went only to the destination, which marked its copy and told nobody.

**A first fix.** The destination's mark says that the copy is damaged, its status shows that, and the leader appends the event `vm.damaged`. The command says for which VMs no check was reported.
Waiting for the source was considered and not tried: it may never come back, so any limit would leave the same gap, and would delay every drain whose source has died.

An independent review repeated the audit's three cases. Each gave one `vm.damaged`, and still exit code 0, and the job's history was never corrected.

**The second fix** stops reading a missing result as a good one. Each moved VM's task stores `memory_check`.

| Value | Means | Exit code |
| --- | --- | --- |
| `verified` | The source has read its whole copy, and found what it had sent. | 0 |
| `pending` | No result has come. | 4 |
| `damaged` | The source, or the destination that it told, reports a missed write. | 1 |
| `unverified` | QEMU has copied this domain, so no check will come. | 0 |

The leader asks the source of each pending move for its report, for as long as the history has the job. A result is stored, and appended as the event `vm.checked`.
The command waits up to 5 s for that, within its deadline, so an agent that only restarts costs no exit code. The job itself waits for nothing.

Reading the code for this showed two more ways to a plain `committed`, which are `pending` now: a job that takes both hosts' word before the move has settled,
and a move that ends between two leaders while its source is silent. A drain whose power-off check failed also exited 4 and not 1, though a VM was damaged.

**Considered.** The source could write its result into the ledger. But the VM's record is the destination's by then, so that needs a new kind of record and a rule for who may write it.
Agents already keep their reports, those of the last release too, so asking needs no change to them.

**A check that can never be made.** If the source loses power, or its agent restarts after it has deleted the copy and before any controller has asked, the result is gone. Such a check used to stay `pending` for ever.
It becomes `unknown` once the source answers with neither the copy nor a report, and the exit code stays 4 (`TestACheckIsNoLongerPendingOnceItsSourceIsBackWithoutTheCopy`, which failed without that).
It stays `pending` while the source is silent, since a source that is only cut off still has the copy. A failed check shows in any case, since the source [tells the VM's host](bug-218-a-damaged-vm-moves-on.md).

**Tests.** In `controller/jobs`: `TestAMissedWriteIsReportedAlthoughItsSourceWasAwayAtTheCommit`, `TestAJobShowsTheFailedCheckOfASourceThatWasAwayAtTheCommit` and
`TestAMoveThatNoLeaderHasSeenEndIsPendingWhileItsSourceIsSilent`. In `cli`: `TestTheExitCodeFollowsTheMemoryCheck`.
