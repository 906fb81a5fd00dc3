# Bug 6: a second machine with a host's certificate takes its place

**State:** fixed.

**How it showed.** A clone of a host ran an agent at another address. At the next cordon it took the host's record. The host's VMs were listed as `lost`, and `ferry vm start` booted them a second time.

**Cause.** The store let any holder of the certificate change the address during a cordon, and the controller took the new machine's word about the old one.

**Fix.** The store refuses every change of address by a host. `ferry host readdress` makes it, and only if the agent at the new address holds the host's running VMs, or with `--fenced`.
A wiped store has no record to protect, so the controllers remember the address ([bug 4](bug-04-forgotten-vms.md)): they believe no machine at another, and put the address back.
What a host has vouched for counts only at the address where it said so.

A controller that was down during a change of address has the former one in its list. So the hosts keep a signed list too, and `ferry host readdress` gives them a new edition before it
returns. That overrules the controller's. A second machine cannot forge one, and an earlier edition is ignored.

An independent review looked for ways to replay, forge or withhold a list, and found none that changes an address.

**Cost.** A new address takes an order.

**The same address too.** Such a clone looks like the host after a reboot. So each agent says how long it has run, and an agent that already ran when another boot last
answered is on a second machine. The controller believes the first, or the one that has VMs, and counts the other's answers as silence (`inventory/twins.go`).
We considered fencing both once an earlier boot id comes back. That waits for the true host's return, by when a second copy may run, and it punishes the true host.

What is left: a clone that starts as the host falls silent still passes for a reboot. [Bug 2132](bug-2132-a-forgotten-clone.md) has the new leader, and the other calls.
`TestACloneAtAHostsAddressDoesNotPassForItsReboot` has fake agents; no two real machines were tried.

**Tests.** `TestASecondMachineWithAHostsCertificateCannotTakeItsPlace`, `TestASecondMachineCannotTakeAHostsPlaceInAWipedStore` and `TestWhatAHostMaySayOfItself`.
For old and forged lists, `TestAHostKeepsItsNewAddressIfOnlyAnOldListOfHostsIsLeft` and `TestAForgedListOfHostsIsDiscarded`.
