# Bug 1080: a cordoned rack takes VMs once a host joins it

**Fixed**, but for [bug 1082](bug-1082-a-join-that-no-controller-sees.md). An independent review of the fleet's orders found it.

**How it showed.** After `ferry cordon r0`, `ferry host check r0` called the rack safe. A host then joined r0, a drain of r1 sent VMs to that host, and the power-off killed them.

**Cause.** A rack's cordon was written once, to the records of the hosts that stood there. Only a maintenance was widened to later hosts.

**Options.** Giving every host its neighbours' cordon of the rack would undo `ferry uncordon HOST`, which opens one host of a cordoned rack.
A host cannot register with the cordon, because the store lets no host write a hold, and agents of the last release would not try. Neither was built.

**Fix.** Every controller's inventory notes a host that comes to stand in a rack, and shows the rack's cordons among that host's lost holds.
The jobs then treat the host as closed from its first appearance, and write the cordon to its record. The note goes once the record has the cordon, or the rack has lost it.

**What is left.** A cordon still ends with the last host that has it, as `ferry status` shows. If a rack is uncordoned during that one write, the new host keeps the cordon until the command is repeated. Both are known from reading.

**Cost.** One pass over the hosts for each update in which a host joins.

**Test.** `TestAHostThatJoinsACordonedRackIsCordoned`, which failed without the fix.
