# Bug 12: a restore rolls back running VMs' settings

**State:** fixed.

**How it showed.** After a restore, a running VM's policy and virtual IPs were the backup's. A VM that had been deleted came back, and booted with the address of one that ran.

**Cause.** A host confirmed a restored record as it was, and then copied its settings over the running copy's. The copy's could not simply win: after a plain restart the record may be
the newer, and a host could choose its own policy. No boot looked at other VMs' addresses.

**Fix.** A controller signs a VM's settings, with a serial, whenever it sets them (`fleet/settings.go`). The copy's label keeps the signature. In a claim the later settings hold, whether
they are the copy's or the record's, and the store takes no earlier ones. A restored record's settings cannot be changed until its host has claimed it or is fenced, because that would sign
the rest of the backup's settings as the latest.

No VM boots while another that may be running has its address or its block device (`checkNoRivalRuns`).

**Upgrades.** An agent of release 0.1 cannot replace a record that has a field which it does not know. So nothing is signed until every agent has said that it is new, or its host is declared down. Unsigned settings have the serial 0,
so the first signed change outranks them. A change that was made before the upgrade has no serial on either side, and there the record still wins. That is [bug 156](bug-156-a-backup-from-before-the-upgrade.md).

An independent review found that a silent agent counted as a new one. Signing then began for good, and its VMs could get records that it cannot work with.
That was mended. All this code for old agents went when [the upgrade was ended](../ending-the-upgrade.md).

**Cost.** About 230 bytes in each record, one more signature for each create or change, and one pass over the records for each boot.

**Tests.** `TestARestoredRecordDoesNotUndoARunningVMsPolicy`, `TestAHostPutsBackOnlyTheLatestSettingsThatAControllerHasSigned`, those in `cli/settings_test.go`,
`TestNoVMBootsWithTheAddressOfOneThatRuns`, and the audit's story `store-restore-settings`.
