# Bug 143: a drain or a stop of a deleted VM takes a running VM's address

**State:** fixed.

**How it showed.** An independent review restored a backup with a VM that had since been deleted, and whose IP address or MAC had gone to another. After a drain of the deleted VM's host, or a `ferry vm stop` of it,
the other VM was listed as `running` and answered no more.

**Cause.** A restored record changes no route. Both commands renewed it, and the reflectors then announced it. [Bug 12](bug-12-restored-settings.md) had guarded only boots.

**Fix.** Neither renews such a record while another VM that may be running has one of its addresses (`findRival`). The stop is refused. A drain or a return leaves the stopped VM where it is, says why, and goes on.

**Cost.** One pass over the records for each stopped VM that a drain or a return gives to another host. A dry run still says that such a VM would be given away.

**Test.** `TestADeletedVMsRecordIsNotRenewedWithTheAddressOfOneThatRuns`. The review's three cases were repeated on real processes, and the running VM answered throughout.

Another review repeated the case of the drain with the same IP address, and the running VM answered throughout. The test fails without the fix.
