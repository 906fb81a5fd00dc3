# Bug 670: after a restore, new VMs get a subnet that was deleted

**Fixed.** An independent review of the operator's tools found it.

**Cause.** A tenant's network was taken from whichever of its VMs came last by name, even a deleted VM whose record the backup had brought back.

**Fix.** A record that has been written or confirmed since the restore outranks the others.

**Cost.** None.

**Test.** `TestADeletedVMsRestoredRecordDoesNotChooseItsTenantsNetwork`.
