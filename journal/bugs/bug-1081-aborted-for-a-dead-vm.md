# Bug 1081: a move says `aborted` for a dead VM

**Fixed.** An independent review of the fleet's orders found it.

**How it showed.** A VM's host had lost power. `ferry move` with a deadline of 6 s, or a move that was cancelled, ended as `aborted`, which says that the VM runs on its source. It was never corrected.

**Cause.** A move that never began became `unknown` for a silent source only after it had been blocked for 10 s. The other ways to give it up did not look at the source.

**Fix.** One function, `outcomeOfAbort`, decides for a move that is blocked, too late, cancelled or left without a destination. The move is `unknown`, and becomes `lost` or `aborted` once the source answers.

**The rest.** A drain or a return still said `aborted` for a silent host's VMs, and so did a move that was cancelled before the leader had noticed a death.
Every job now ends through `confirmAborts`, which polls the sources once more, for up to 2 s. At the deadline there is no time for that, so any answer since the order has to do.
`TestACancelledJobAsksItsSourceBeforeItSaysAborted` and `TestADrainListsNoVMOfASilentHostAsAborted` cover it. `TestAJobDoesNotTakeARestoredRecordsWordForWhereItsVMIs` had required `aborted` for a VM that no host had confirmed, and now requires `unknown`.

**Cost.** A move that is cancelled while only its source's agent is down is `unknown` until the agent is back.

**Test.** `TestAMoveThatNeverBeganIsUnknownWhileItsSourceIsSilent`, which failed without the fix.
The story "an order that a silent source may still have is revoked" in `TestStories` had required `aborted` while the source was silent. It now requires `unknown`, and `aborted` once the source answers.
