# Bug 154: a VM is paused while another of its spread group is in doubt

**State:** fixed.

**How it showed.** An independent audit found it. A destination froze at the commit. Once the source had reported the move as in doubt, the next VM of the spread group was paused, although the first still was and its source answered.

**Cause.** That report is a source's last, and the queue of turns took it for the end of the pause.

**Fix.** When a source no longer reports on an open move, its status decides. While it answers and shows a released copy, and the destination does not show a running one, no VM of the group gets a turn (`job/spread.go`).
A move that is ready is cancelled, and none begins. The task's reason names the VM in doubt and `ferry recover`.

**Cost.** A drain waits for the doubt to end until its deadline, and is then `partial`. A move by hand gives up after 10 s. A copy that was ready is made again.

**Tests.** `TestNoVMIsMovedWhileAnotherOfItsSpreadGroupIsInDoubt` and `TestAVMThatIsLeftPausedHoldsUpItsGroup`.

**Checked.** An independent review repeated the audit's eight cases, and saw no overlap. Drains of a spread pair finished when the destination's agent was killed for 13 s at each phase, and also with a new leader, a restarted source, a wiped store or prepared copies during the doubt.
If the destination's copy dies at the commit, only `ferry recover` ends the doubt. Until then the group's other VMs stay too, where before they would have left. With it, the same drain finished.
