# Bug 817: a restore leaves the route of an external VM that was replaced

**Fixed.** An independent review of the fixes to the control plane found it. After a backup, an external VM was deleted and created again with another MAC. It was disconnected when the backup was restored. The audit then failed for good, and advised deleting the new VM.

**Cause.** Bug 669's fix put the new record over the restored one, and only a deletion withdraws a route.

**A first fix** did not put such a record back. As in 8d6a4501, the restore then brought the old VM back and forgot the new one.

**Fix.** The controller first deletes the restored VM, which leaves a tombstone, and then puts the later one back. Both writes hold only while the recovery allows them.

**Cost.** One more write for each such VM.

**Test.** `TestARestoreKeepsAnExternalVMThatReplacedAnotherAndWithdrawsTheOldRoute`, which failed without the fix. It replaces the first fix's test, which required that the later record be dropped.
The review's script passes.
