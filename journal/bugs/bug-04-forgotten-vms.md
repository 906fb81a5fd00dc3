# Bug 4: after a wipe, `vm create` boots a second copy

**State:** fixed.

**How it showed.** The store was wiped while a host's agent was dead. The same `ferry vm create db` booted `db` a second time, and a new VM got its address.

**Cause.** A name, an address or a device with no record was taken to be free. A controller that started after the wipe knew of the missing host only from other hosts' routes.

**Fix.** Each controller keeps the list of hosts on its own disk, with a count that the leader raises in the ledger before any VM uses a new name, address or
disk (`controller/backup`). When the store begins again, the controllers compare. The same count shows a plain restart. A lower one, a backup, or no controller that can tell,
means that the ledger is not whole, through any later restarts, until every host has reported or is fenced. The newest list decides a host's address, and no list says that a host is down.

The controllers can lose their disks with the store's, so every host keeps the list too, signed by the authority (`controller/checkpoint`). Before a VM is created, 16 hosts, the heralds, get a new edition,
which also shows if the store and the controllers have gone back together. The others get one when the hosts have changed, or if no more than eight heralds have taken it. Each host reports its list's edition. One that has a newer edition than the census has not vouched until the leader has read that list.
The missing hosts are then known by name, and no operator is needed if they all report.

`checkLedgerIsWhole` stands before a create, an adoption, a new disk, a virtual IP, a network, and the deletion of a name that has no record. Once in each incarnation
it also looks for routes that no record explains. A command on a group stands behind it too, though VMs can still be named one by one. A group's move goes ahead if the controllers
recall its VMs ([bug 34](bug-34-unproven-moves.md)), and all of those are back.
The remembered hosts are in the inventory, so the checks of boots, drains and "safe" wait for them, and their VMs are not listed as `lost`.

**What cannot be fixed.** If the store, the controllers and every host that answers have all lost their disks and their routes, then every machine that Ferry can ask is in the state of a first
installation, and must act as in one. Likewise if they have all gone back to one moment, or have heard nothing since: they are then in the state of a plain restart, after which a dead host must not stop all creation. A host that returns later with its list still names the others.

**An independent review found** four faults, which are mended.

1. The 16 hosts could all be silent, and a second copy booted. The heralds now follow from the list of hosts alone. More than half of them must take each edition, and at least half must answer before
   the first creation of an incarnation, so one that answers has heard. Otherwise that creation waits for every host.
2. During an upgrade, an older controller rewrote the census without its edition. The hosts' lists then showed a loss that had not happened, and a dead host stopped all creates and moves. Each controller now puts the edition back.
3. A host that reported a newer list and never showed it added two seconds to every create. Only the leader's background work now asks it again.
4. A leader could die between a record and its word to the heralds, and the next one booted that VM untold. A term now begins an edition before its first boot, which can delay that by a few seconds.

**Cost.** After a wipe or a restore, one silent host stops all creation until `ferry host down HOST --fenced`. Each create costs one more write to the store and one to the controller's disk, which is given up after 2 s.
Each controller reads the store a few more times a second. When a host joins, leaves or changes, every host is sent the list and writes it to its disk, and each create is written to 16 hosts' disks, for which it waits up to 2 s. One command counts once, however many VMs it creates.
The first create after a change of hosts waits until the answering hosts have the list, 500 at a time, and so does each create while half of the heralds are silent.

**Tests.** `TestARepeatedCreateBootsNoSecondCopyOfAVMThatTheStoreHasForgotten`, `TestANewVMGetsNoAddressOfAVMThatTheStoreHasForgotten`, `TestNoCommandTakesAForgottenVMForOneThatDoesNotExist`,
`TestADeadHostHoldsUpNoGroupIfTheStoreHasOnlyRestarted`, those in `cli/forgotten_test.go` and `backup/disk_test.go`, and those in `cli/staledisk_test.go`, above all
`TestNoSecondCopyBootsAfterTheStoreAndTheControllersHaveLostTheirDisks` and `TestNoSecondCopyBootsIfOnlySilentHostsKnowThatTheStoreHasGoneBack`.
