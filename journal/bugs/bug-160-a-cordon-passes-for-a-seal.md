# Bug 160: a VM comes to a rack that its maintenance has called safe, once a cordon is lifted

**State:** fixed.

**How it showed.** The simulation found it, in seeds 632 and 6738; the first has no fault. A move to a rack was waiting, and the rack was cordoned and drained. The maintenance said `safe`. The cordon was lifted, and the VM arrived.

**Cause.** A drain lets an earlier order that names its rack finish, so its own hold did not yet seal the hosts. The cordon did, and was taken for that seal.

**Fix.** A host that a maintenance is to seal counts as open until its record has that seal. If the store refuses VMs there already, the seal is written at once.

**Cost.** Such a move no longer goes ahead when the cordon is lifted. It ends as aborted, and names the maintenance.

**Test.** `TestACordonDoesNotPassForTheSealOfADrain`, and the two seeds. It has not been shown on real processes.
The tests of `jobs/job` had closed a drain's host with a bare cordon. They now give it the drain's own hold, and make the same checks.

**Review.** An independent review cordoned and drained a real rack while a move to it was under way. The drain finished, and no VM came after `safe` or after `ferry uncordon`; but that move had ended by then.
The test fails without either half of the fix. The older tests' hosts now have their drain's hold, and no assertion has changed.
