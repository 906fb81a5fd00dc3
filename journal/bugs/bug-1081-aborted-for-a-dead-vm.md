# Bug 1081: a move says `aborted` for a dead VM

**Fixed in part.** An independent review of the fleet's orders found it.

**How it showed.** A VM's host had lost power. `ferry move` with a deadline of 6 s, or a move that was cancelled, ended as `aborted`, which says that the VM runs on its source. It was never corrected.

**Cause.** A move that never began became `unknown` for a silent source only after it had been blocked for 10 s. The other ways to give it up did not look at the source.

**Fix.** One function, `outcomeOfAbort`, decides for a move that is blocked, too late, cancelled or left without a destination. The move is `unknown`, and becomes `lost` or `aborted` once the source answers.

**What is left.** A drain or a return still lists a VM that it never began to move as `aborted`, with the silent host as the reason. That is known from reading.

**Cost.** A move that is cancelled while only its source's agent is down is `unknown` until the agent is back.

**Test.** `TestAMoveThatNeverBeganIsUnknownWhileItsSourceIsSilent`, which failed without the fix.
The story "an order that a silent source may still have is revoked" in `TestStories` had required `aborted` while the source was silent. It now requires `unknown`, and `aborted` once the source answers.
