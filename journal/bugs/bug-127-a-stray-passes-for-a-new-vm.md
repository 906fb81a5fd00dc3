# Bug 127: a stray copy passes for a new VM of its name

**State:** fixed.

**How it showed.** An independent review deleted a VM whose host was wrongly declared down, brought that host back, and created another VM of that name there. The command exited 0 and booted nothing.
The new VM was listed as `running`, `ferry audit` agreed, and `ferry vm discard` refused. If the new VM had been given the old one's MAC, the deleted guest took its place.

**Cause.** A host that is asked to boot a VM succeeds at once if it runs a copy of that name.

**Fix.** Before a create or a start gives a VM to a host, the controller refuses if that host reports a running copy of the name, and says how to discard it.

**Cost.** One more call to the host if its last report has such a copy, or it has yet to report to this leader.

**Test.** `cli.TestAStrayCopyPassesForNoNewVMOfItsName`.

A second review repeated both cases. Each create was refused, and the stray could be discarded. With one host dead, a create across a change of leader took 3 to 5 s, as a deletion did.

A third review found another way in. A drain gave a stopped VM to a host with such a stray, which then passed for it. A drain now offers the VM to another host, and a return leaves it where it is and says why
(`TestAStoppedVMIsNotGivenToAHostWithAStrayCopyOfItsName`).

A fourth repeated that case, and the drain left the VM where it was. While the new VM is stopped, `ferry vm discard` refuses to end the stray, so start that VM on another host first.
