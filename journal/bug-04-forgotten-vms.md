# Bug 4: after a wipe, `vm create` boots a second copy

**State:** fixed in part.

**How it showed.** The store was wiped while a host's agent was dead. The same `ferry vm create db` booted `db` a second time, and a new VM got its address.

**Cause.** A name, an address or a device with no record was taken to be free. A controller that started after the wipe knew of the missing host only from other hosts' routes.

**Fix.** Each controller keeps the list of hosts on its own disk, with a count that the leader raises in the ledger before any VM uses a new name, address or
disk (`controller/census`). When the store begins again, the controllers compare. The same count shows a plain restart. A lower one, a backup, or no controller that can tell,
means that the ledger is not whole, through any later restarts, until every host has reported or is fenced.

`checkLedgerIsWhole` stands before a create, an adoption, a new disk, a virtual IP, a network, and the deletion of a name that has no record. Once in each incarnation
it also looks for routes that no record explains. The remembered hosts are in the inventory, so the older checks of boots, drains and "safe" wait for them too, and their VMs are not listed as `lost`.

**Cost.** After a wipe or a restore, one silent host stops all creation until `ferry host down HOST --fenced`. Each create costs one more write to the store and one to the controller's disk.
Each controller reads the store a few more times a second.

**An independent review found** five faults in the fix, and mended them.

- A standby that came back with an old list put a host's former address back over the true one. The newest list now decides. If the old list is the only one, it still wins: see [bug 6](bug-06-second-machine.md).
- An old list declared a running host down again. The list no longer keeps that mark.
- A leader whose disk was frozen kept its lease and served nobody. A save is now given up after 2 s, and tried again.
- `ferry vm stop GROUP` exited 0 while a VM of the group ran on, forgotten. A stop, start or reboot of a group now stands behind the guard too. VMs can still be named one by one.
- `ferry cordon` failed for a rack with a forgotten host.

**A second review found** two more, and mended them.

- `ferry vm delete` of a forgotten VM exited 2, as if there were none. Of a group it exited 0, and left the forgotten VMs running, and `ferry vm policy` left them their old policy.
  Both now stand behind the guard. So does the listing with which a reboot begins.
- A disk that took over 2 s for each save was given the same list for ever, and commands waited behind it. A save that ends late now counts.

A dead host holds up no command on a group if the store has only restarted.

**Open.** If the store is wiped, no running controller has a list with the missing host, and the hosts whose routes are read have rebooted, then nothing names that host. A controller lacks it if its
disk was lost too, or could not be written since the host joined. Ferry takes that for a first installation. The fix left to try is for each agent to remember that it has known an earlier store,
and for Ferry then to wait for an operator's word that all hosts are present. It has not been attempted.

**Tests.** `TestARepeatedCreateBootsNoSecondCopyOfAVMThatTheStoreHasForgotten`, `TestANewVMGetsNoAddressOfAVMThatTheStoreHasForgotten`, and those in `cli/forgotten_test.go`.
The review's are in `cli/staledisk_test.go`, with `TestAFrozenDiskDoesNotHoldUpTheController`.
The second review's are `TestNoCommandTakesAForgottenVMForOneThatDoesNotExist`, `TestADeadHostHoldsUpNoGroupIfTheStoreHasOnlyRestarted` and `TestASlowDiskIsNotGivenTheSameListAgainAndAgain`.
`TestNoSecondCopyBootsAfterTheStoreAndTheControllersHaveLostTheirDisks` is expected to fail.

**Suspected, by reading, and not reproduced.** After a wipe, `ferry move GROUP` and the revocation of a group's virtual IP act only on the VMs whose records are back.
