# Bug 2014: an `--id` that has left the history acts again

**Fixed.** An independent review of Ferry's limits found it.

**How it showed.** Ten refused drains of a full rack pushed `drain r0 --id weekly` out of the history. Its repeat then drained the reopened rack, and exited 0.
After ten later rollouts, the repeat of an old one ran its command again.

**Cause.** An id was known only by its record, and an id with no record counted as new. Refusals shared the history's room.

**Fix.** Package `spent` notes an id before its record is deleted, and every order whose id has no record is looked up there. So is a rollout that a terminal offers to put back.
An id is kept for at least 400 days. Refusals have their own room, and use up no id.

A refusal now also leaves the history under the lock. Before, a new job could take its id while the ledger was being written, and was then erased in its place. That was found by reading, and has no test.

**Options.** The controller cannot tell a chosen id from one that a client drew, and needs both: a client that loses its job submits it again. A document for each id would be millions of records in a busy year.
So an id is an eight-byte hash and a day, in one of 1,024 documents. With 4 million ids, a new one is wrongly refused once in 4 × 10¹² orders.

**Cost.** One read of the store for each order, one more write for each pruned job, and ten bytes for each job. A repeat of such an id gets an error, and not its old outcome.

**What is left.** Ids that an earlier release has pruned are not known, and a restore forgets the jobs that came after its backup.

**Tests.** `TestAnIDOutlivesItsJobsPlaceInTheHistory` and `TestARolloutThatHasLeftTheHistoryNeverBeginsAgain`, which failed without the fix, and `TestAnIDIsKeptForItsTimeAndTheDocumentStopsGrowing`.
