# Bug 162: a destination's copy of a guest never finishes starting

**State:** open. It was seen once, its cause is not known, and no test shows it at will.

**How it showed.** CI found it, in `TestFaultsWithLinuxGuests/freeze-all_source` with seed 982868194. A move with no fault of its own sent nothing for 30 s, and was aborted at its deadline. The VM ran on, and no request was lost.
The next guest moved to the same host at once. The machine was not overloaded.

**Cause.** Not found. The ledger had the move as open, and the destination's keeper had begun `qemu.Start`, since it had made its witness file. It never reported the copy as staged, and nothing was logged.
So the keeper waited in opening the disk or in starting QEMU, or the agent did just after that. Nothing but the move's deadline bounds that wait.

We then made about 1,950 moves of eight guests between two hosts, all at once. No copy that was logged as staged took over 0.6 s. Two commands failed, and their logs were lost, so they may or may not have been this bug.
Some other moves waited up to 17 s after their copies were staged, probably for their turn on the link. Another 2,298 moves, which were watched for just this hang, did not show it.

**Fix.** None. **That test can therefore fail by chance,** and it was not changed. The next thing to try is a limit on a staged launch, which logs the keeper's stacks and fails the attempt so that it is repeated.
