# Bug 4: after a wipe, `vm create` boots a second copy

**State:** fixed.

**How it showed.** The store was wiped while a host's agent was dead. The same `ferry vm create db` booted `db` a second time, and a new VM got its address.

**Cause.** A name, an address or a device with no record was taken to be free. A controller that started after the wipe knew of the missing host only from other hosts' routes.

**Fix.** Each controller keeps the list of hosts on its own disk, with a count that the leader raises in the ledger before any VM uses a new name, address or
disk (`controller/census`). When the store begins again, the controllers compare. The same count shows a plain restart. A lower one, a backup, or no controller that can tell,
means that the ledger is not whole, through any later restarts, until every host has reported or is fenced.

`checkLedgerIsWhole` stands before a create, an adoption, a new disk, a virtual IP, a network, and the deletion of a name that has no record. Once in each incarnation
it also looks for routes that no record explains. The remembered hosts are in the inventory, so the older checks of boots, drains and "safe" wait for them too, and their VMs are not listed as `lost`.

**Cost.** After a wipe or a restore, one silent host stops all creation until `ferry host down HOST --fenced`. Each create costs one more write to the store and one to the controller's disk.
Each controller reads the store a few more times a second.

**What no check can see.** If the store and every controller lose their disks, and the hosts whose routes are read have rebooted, nothing is left that names the missing host.
That looks exactly like a first installation.

**Tests.** `TestARepeatedCreateBootsNoSecondCopyOfAVMThatTheStoreHasForgotten`, `TestANewVMGetsNoAddressOfAVMThatTheStoreHasForgotten`, and those in `cli/forgotten_test.go`.
