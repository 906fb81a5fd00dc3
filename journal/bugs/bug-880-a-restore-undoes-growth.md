# Bug 880: a restore undoes a host's growth

**Fixed.** It was a lead of an independent review of the operator's tools.

**How it showed.** After a restore, a host had the memory that it had had at the backup, and its agent was unhealthy.

**Cause.** The store lets a host grow only while it is cordoned, and the controllers put back only racks.

**Fix.** They put back everything that needs a cordon, by the store's own rule (`Host.NeedsCordonAfter`). A host may have shrunk again meanwhile, so an agent now corrects a record that offers more than it has. No test covers that correction.

**Cost.** Each agent reads its record once a minute.

**Test.** `TestARestoreLeavesAHostItsPresentMemoryAndLink`, which failed without the fix.
