# Bug 138: settings that are changed while the ledger is not whole do not reach the registers

**State:** open.

**How it showed.** An independent review found it by reading, and a test then showed it. After a wipe, with one host silent, the policy of a VM that another host had put back was changed.
The store was wiped again, and that VM's host lost its copy. The controllers put the VM back, stopped, with its former policy. By reading, a virtual IP that was revoked comes back in the same way.

**Cause.** A register stands still while the ledger is not whole, so that it keeps the VMs that the ledger lacks ([bug 16](bug-16-wiped-stopped-vms.md)). Until then, only the store and the VM's host have the change.

**Fix.** None has been tried. Two were considered.

- To refuse the change until the ledger is whole would let one silent host keep an operator from revoking any virtual IP.
- A register could take in those records whose settings are later than its own, and nothing else. It would have to know what it holds, which it now reads only to put VMs back. That is the fix left to try.

**Test.** `TestSettingsThatAreChangedBetweenTwoWipesOutlastTheirHost` shows it, and is expected to fail.
