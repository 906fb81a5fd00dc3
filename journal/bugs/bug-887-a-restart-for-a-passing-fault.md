# Bug 887: a passing fault of its source gets a VM restarted

**Fixed.** It was a lead of an independent review of maintenance.

**How it showed.** In a unit test, a source aborted every move for 20 s. The drain restarted the VM, which could have moved live afterwards.

**Cause.** Any three aborts on the source counted as failures to converge.

**Fix.** Only an abort for the length of the pause leads to a restart at once. After any other the drain keeps trying, for as long as it would [wait for an absent host](bug-815-a-schedule-restarts-for-an-absent-host.md).

**Cost.** A later restart, and more copies in vain, if the fault lasts.

**Test.** `TestAPassingFaultOfItsSourceGetsNoVMRestarted`, which failed without the fix.
