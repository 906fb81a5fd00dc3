# Bug 982: a new leader drops a stored job as damaged

**Fixed.** The simulation found it, in three of 16,492 runs.

**How it showed.** A job had several places, and had lost one of them, as when another drain takes a prepared rack over. After a change of leader the job was gone, with only a line in the log.

**Cause.** Stored jobs were held to the rules for new orders, and one of those refuses `dropped`, which only the controller sets. Any rule that a release added would have lost the last release's jobs in the same way.

**Fix.** A stored order needs to pass only the checks without which no job can run. That costs nothing.

**Test.** `TestAStoredJobIsNotHeldToTheRulesForNewOrders`.
