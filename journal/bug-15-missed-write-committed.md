# Bug 15: a move commits a write that tracking has missed

**State:** fixed in part. A write that is missed during the hot passes or the pause is still found only after the commit.

**How it showed.** A test wrote to a VM's memory through its file, which tracking cannot see, seconds before the pause. The move committed, and the source deleted the only right copy. Its event said a plain `committed`, and the VM could be moved again.
No natural way to miss a write is known.

**The cause.** Only a prepared move compared the memory before its pause. Only an aborted move marked the VM.

**What is fixed.** Every move reads the source's whole memory once, after the cold pass and while the VM runs (`pages.Sender.CheckTracking`). A page that has changed and is not known to be dirty aborts the move.
A prepared copy that has been compared while it waited is not read again. If the check after the commit fails, the source tells the destination, which marks its copy, so that VM is not moved again either.
The source tries that for 5 s, and logs an error if it fails. The event `move.outcome` has a reason, and the detail `memory=damaged`.

**What is left to try.** Closing the rest takes a hash of the whole memory inside the pause, which 50 ms allows only for a small VM. It could be a policy. It has not been attempted.

**What it cost.** One more reading of the allocated memory on the source, during which the move sends nothing. For a VM of 2 GiB on four overloaded cores, the time from the end of the cold pass to the pause went from
0.1 to 0.4 s to 0.5 to 1.2 s (four moves each). Forecasts do not count that time. The hosts have a new message, which those of 0.1.0 ignore.

**Tests.** `TestAWriteThatWasMissedBeforeTheHotPassesStopsAnOrdinaryMove` and `TestAVMThatHasMovedWithAMissedWriteIsMarkedOnItsNewHost` in `internal/agent`.
`TestAWriteThatWasMissedAfterTheLastCheckStopsTheMove` is expected to fail. Two of the judge's planted bugs now take the new check out too, so that they still reach the judge.

**An independent review** tried counting the new reading in forecasts, and took that out again. Their rate of reading is cautious, so it added an eighth to the estimate for a large VM, and
would have refused moves that can end in time. On four overloaded cores `sixteen-writers`, scaled down, committed every move in 2.6 times its wire bound, where its limit is 2.5. The reading's part in that is not known.
