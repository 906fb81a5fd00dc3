# Bug 80: after a wipe, a sequence is given to two hosts

**State:** fixed.

**How it showed.** In [the audit](../audit-results.md), a VM at sequence 1 was stopped, and the store was wiped. Created again with the same MAC on another host, it got sequence 1 again.
The routes followed, and no request was lost.

**The cause.** A new VM starts above its MAC's tombstone. The wipe lost the stopped VM's record ([bug 16](bug-16-wiped-stopped-vms.md)), and the controller had yet to bury its route.
The repair of [bug 41](bug-41-stale-routes.md) runs after the boot, and has nothing to do if the new host wins the tie.

**The fix.** Until that repair has finished, a creation with a chosen MAC asks up to eight hosts, whose tables are older than the store, for that MAC's sequence, and starts above it (`controller/repair/pastroutes.go`).
That needs no reflector. One host's word counts only as far as it does in an audit.

An independent review read the fix, and saw its test fail without it.

**The cost.** Such a creation can wait 2 s for a frozen host, and is refused if none of those hosts answers. The agents' API has a new call, `Sequences`.

**The test:** `TestAVMThatIsCreatedAgainAfterAWipeGetsANewSequence`.
