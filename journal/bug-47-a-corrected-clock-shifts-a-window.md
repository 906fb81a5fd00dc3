# Bug 47: a corrected clock shifts a window

**State:** fixed in part.

**How it showed.** In the simulation, a drain had 15 s. The leader changed, the clocks were put back by a minute, and a source was allowed to pause a VM
at 60.8 s. The rule `window` hid this, because it added every step of a clock to every deadline.

**Cause.** Times from a record had no monotonic reading. And the ledger's clock, by which deadlines are stored, followed each step of its leader's wall
clock, so a step *before* a change of leader shifted the window too.

**Fix.** A new leader ties a job's window to its monotonic clock. The ledger's clock goes on evenly through a step of any running controller's, and a job's times are
described and stored by the present clock.

**What remains.** A step that no running controller could measure. If the clocks are put back while none leads, the next leader knows only that the time
is not before the last heartbeat, so a deadline is late by at most the time without a leader. After a restore, it may be late by the whole step, and a step forwards makes it early by as much. No
controller has a clock that spans that gap. A fix left to try is to ask the agents, whose monotonic clocks do.

**Cost.** After a step, the history shows that leader's earlier jobs by the corrected clock.

**Tests.** The simulation's rule `window`, which now allows only for such unseen steps. `TestAClockThatIsPutBackWhileNobodyLeadsDelaysNoDeadline` is expected to fail.

An independent review read the fix, and found the simulation's new rule stricter than the old.
