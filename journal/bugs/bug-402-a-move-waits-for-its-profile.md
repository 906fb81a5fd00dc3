# Bug 402: a move waits until its deadline for a profile

Fixed. `job.TestAVMMovesAlthoughItsHostNeverGivesAProfile` checks it.

**The cause.** A queued move was held until its source had said how the VM writes. If the source could not measure that, or the controller dropped its answer as out of range, the move stayed queued until its deadline.
A nearly empty domain once did that, by [claiming too high a compression ratio](../domain-speed.md).

**The fix.** A profile only serves forecasts, since the source keeps the VM's limits by what it measures during the move. So after 20 s the move starts without one, and gets its whole path, as a move under way always did.
