# Bug 119: a destination that is late is said to be unable to run a domain

**State:** fixed.

**How it showed.** A lab test of a domain failed once on an overloaded machine. Its move was refused with "db cannot run on r1h0", since "procedure interrupted while awaiting response".

**The cause.** A host that is late for the dry run has no objection, and the move itself finds out. But the controller's deadline also ends the agent's calls to libvirt. The agent named that failure as an obstacle, and its answer could arrive before the controller gave up.

**The fix.** An agent whose time has run out answers with an error, as it already did when it was asked what a domain needs.

**The cost.** None.

**An independent review** saw the test fail without the fix, and pass 20 times with it on a busy machine.

**Tests.** `TestAHostThatRunsOutOfTimeNamesNoObstacle`.
