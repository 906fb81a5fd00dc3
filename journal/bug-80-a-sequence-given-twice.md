# Bug 80: after a wipe, a sequence is given to two hosts

**State:** open. No fix has been tried.

**How it showed.** In [the audit](audit-results.md), a VM at sequence 1 was stopped, and the store was wiped. Created again with the same MAC on another host, it got sequence 1 again.
The routes followed, and no request was lost.

**The cause.** A new VM starts above its MAC's tombstone. The wipe lost the stopped VM's record ([bug 16](bug-16-wiped-stopped-vms.md)), and the controller had yet to bury its route.
The repair of [bug 41](bug-41-stale-routes.md) runs after the boot, and has nothing to do if the new host wins the tie.

**The fix left to try.** After the store has begun again, have a creation with a chosen MAC wait for one pass of that repair before it chooses its sequence.

**The test:** `TestAVMThatIsCreatedAgainAfterAWipeGetsANewSequence` is expected to fail.
