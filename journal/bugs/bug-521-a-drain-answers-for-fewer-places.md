# Bug 521: a drain exits 0 for a rack that runs VMs

Fixed. An independent review of maintenance found it.

**How it showed.** While `drain r0 r1 --at T` waited, somebody drained r0 early and brought its VMs back. The first command then exited 0, and a power cycle lost two VMs.

**Cause.** The job's order was narrowed to r1, and the command checked only the places of that order.

**Fix.** The order keeps the places that it has lost, as `dropped`, and the command checks those too. Checking the command's own arguments was considered, but `ferry attach` has none.

**Cost.** The command exits 1 if a rack was done early and is back in service.

**Tests.** `TestADrainAnswersForEveryPlaceThatItNamed`.
