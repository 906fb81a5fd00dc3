# Bug 817: a restore leaves the route of an external VM that was replaced

**Fixed.** An independent review of the fixes to the control plane found it. After a backup, an external VM was deleted and created again with another MAC. It was disconnected when the backup was restored. The audit then failed for good, and advised deleting the new VM.

**Cause.** Bug 669's fix put the new record over the restored one, and only a deletion withdraws a route.

**Fix.** Such a record is not put back. Deleting the restored VM first would be better, and was not tried.

**Cost.** As in 8d6a4501, that restore brings the old VM back and forgets the new one.

**Test.** `TestNoExternalVMIsPutBackOverAnotherMACsRoute` failed without the fix. The review's script passes with it.
