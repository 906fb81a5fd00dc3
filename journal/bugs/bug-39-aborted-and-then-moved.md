# Bug 39: a move is called `aborted`, or cancelled, and then happens

**State:** fixed.

**How it showed.** `ferry cancel` said that a VM stays, and two seconds later it was paused and moved. So it was after `ferry move` had said `aborted`
because no controller reached either host. A source that froze for 3 s as it was told to send opened that move late, and blocked the retry until the deadline.

**Cause.** Silence was taken for an end. An attempt was closed if its source was silent and the ledger did not have it, although the source still held
a good permit. An open move with two silent hosts was guessed to be aborted.

**Fix.**

- An attempt that was never opened is closed only once the VM's record has a later permit, which the controller writes. The store then refuses the
  late opening, by a rule that it already had. If the source's write comes first, the move is open, and is followed as any other.
- A move's notice keeps its permit's serial, so a new leader does the same for the orders of the last one.
- An open move is `aborted` only on evidence: the source says so or has restarted, the destination has discarded its copy, or a host answers after the cutoff
  and the VM has not been handed over. Otherwise the job waits until its deadline, and then says `unknown`.
- `ferry cancel` waits 3 s for a silent source, and 15 s for one that answers. It then names the moves that it could not stop, and exits 1.
- When a move ends after its job, the history is corrected, under any leader, and an event follows.
- A job that gives up early answers only once the ledger has its end, since the next leader would otherwise carry it on.

The controller does not abort an open move in the ledger. The hosts hand over without the store, so that could let two copies run.

A copy that is merely missing proves nothing: see [bug 73](bug-73-aborted-but-in-doubt.md).

An independent review found that the lab reported `unknown` as `failed`. So a scenario failed if it cut off, froze or killed both hosts of a move, although the
VM ran intact on its source. The lab now goes by the hosts' own events, as it does without a controller (`TestAMoveWhoseOutcomeFerryCouldNotLearnIsJudgedByItsHosts`).

**Cost.** Jobs, tasks and attempts have the new outcome `unknown`. `ferry move` waits until its deadline for two silent hosts, and no longer 10 s.
Each revoked order is one write, and that VM's route gets a new sequence if the store begins again before its host has next read the record.

**Tests.** `TestALateOrderCannotOpenAMoveThatWasCalledAborted`, `TestAMoveThatGoesOnUnheardIsUnknownAndThenCommitted`, `TestCancelEndsADrainWhoseHostsDoNotAnswer`,
`TestADrainOutlastsASourceThatFreezesAsItIsToldToSend`, `TestLikelyOutcome`, and the simulation's rule `outcome`.
