# Bug 12: a restore rolls back running VMs' settings

**State:** fixed in part.

**How it showed.** After a restore, a running VM's policy and virtual IPs were the backup's. A VM that had been deleted came back, and booted with the address of one that ran.

**Cause.** A host confirms a restored record as it is, and then copies its settings over the running copy's. No boot looked at other VMs' addresses.

**Fixed.** No VM boots while another that may be running has its address or its block device (`checkNoRivalRuns`). That costs each boot one pass over the records.

**Open.** The settings still go back. The copy's cannot simply win: after a plain restart the record may be the newer, and a host could choose its own policy. The fix left to try is a serial
for the settings, signed by the controller, in the record and in the copy's label. It has not been attempted.

**Tests.** `TestNoVMBootsWithTheAddressOfOneThatRuns`. `TestARestoredRecordDoesNotUndoARunningVMsPolicy` is expected to fail.
