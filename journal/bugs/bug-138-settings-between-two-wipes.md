# Bug 138: settings that are changed while the ledger is not whole do not reach the registers

**State:** fixed.

**How it showed.** An independent review found it by reading, and a test then showed it. After a wipe, with one host silent, the policy of a VM that another host had put back was changed.
The store was wiped again, and that VM's host lost its copy. The controllers put the VM back, stopped, with its former policy. By reading, a virtual IP that was revoked comes back in the same way.

**Cause.** A register stood still while the ledger was not whole, so that it kept the VMs that the ledger lacked ([bug 16](bug-16-wiped-stopped-vms.md)). Until then, only the store and the VM's host had the change.

**Fix.** While the ledger is not whole, a register takes in settings that are later than its own, for the VMs that it has, and nothing else (`saveSettings`). `ferry vm policy` answers once the leader's register has
the change, as `ferry vm virtual-ip` did already, unless that disk fails or hangs. To refuse the change instead would have let one silent host keep an operator from revoking any virtual IP.

Unsigned settings have no order, so this does nothing for a change that is made in the middle of an upgrade from release 0.1.

In the first version, a leader that was deposed just after the write still answered with success, and the test failed once in 160 runs on starved cores. The command is now repeated with the next leader.

**Cost.** While the ledger is not whole, each controller holds its register in memory, and writes it afresh after each change of settings. It does so once more when the ledger is whole.

**Test.** `TestSettingsThatAreChangedBetweenTwoWipesOutlastTheirHost`.

**Review.** An independent review repeated the case on real processes, with a policy, a revoked virtual IP and a deletion between two wipes. The controllers put the VM back with both changes.
