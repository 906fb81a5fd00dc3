# Bug 6: a second machine with a host's certificate takes its place

**State:** fixed in part.

**How it showed.** A clone of a host ran an agent at another address. At the next cordon it took the host's record. The host's VMs were listed as `lost`, and `ferry vm start` booted them a second time.

**Cause.** The store let any holder of the certificate change the address during a cordon, and the controller took the new machine's word about the old one.

**Fix.** The store refuses every change of address by a host. `ferry host readdress` makes it, and only if the agent at the new address holds the host's running VMs, or with `--fenced`.
A wiped store has no record to protect, so the controllers remember the address ([bug 4](bug-04-forgotten-vms.md)): they believe no machine at another, and put the address back.
What a host has vouched for counts only at the address where it said so.

An independent review found that a standby with an old list could put back a former address: see [bug 4](bug-04-forgotten-vms.md).

**Open.** If the store is wiped, and every list that is left is older than a host's new address, the host is taken for a second machine, and its record gets the former address back. Ferry cannot reach it
until `ferry host readdress`. No controller can tell that case from a clone. The fix left to try is to give the host a signed order of its new address, which it shows to a wiped store. It has not been attempted.

**Cost.** A new address takes an order. Two machines that have the same address as well as the same certificate cannot be told apart.

**Tests.** `TestASecondMachineWithAHostsCertificateCannotTakeItsPlace`, `TestASecondMachineCannotTakeAHostsPlaceInAWipedStore` and `TestWhatAHostMaySayOfItself`.
`TestAHostKeepsItsNewAddressIfOnlyAnOldListOfHostsIsLeft` is expected to fail.
