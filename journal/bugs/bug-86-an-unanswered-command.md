# Bug 86: a command that got no answer does not say that it may have acted

**State:** fixed.

**How it showed.** An interrupted `ferry vm reboot` said only "context canceled", and the reboot went on. So did a drain or a move that was interrupted while it was being planned: the job then ran, and
the operator had not been told its id. A command whose leader died, with no other to take over, said only that it had found no leader.

**Cause.** The client knew that a try had got no answer, but told only the controller, at the next try.

**Fix.** The client returns an `UnansweredError` for every call that may change something, and that it gives up after such a try. The command then says that its work may have been done or may go on, and names an order's job.

**Cost.** None. The exit code is still 1.

**Tests.** `TestAnInterruptedRebootSaysThatItMayGoOn` and `TestAnOrderThatIsInterruptedBeforeItsAnswerNamesItsJob`.

An independent review found that a command for a place with several drains, such as `ferry cancel r0`, still lacked the warning, and mended that (`TestACommandForSeveralDrainsSaysThatItMayHaveActed`).
