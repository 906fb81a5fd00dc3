# Bug 853: a restart of the store holds up local disks while any host is away

**Open.** A review of Ferry's stated limits listed it as K44.

**How it shows.** No stopped VM with a local disk boots, moves or autostarts, until that host answers or is given up with `ferry recover --lose-writes`.

**Cause.** [The census of labels](bug-269-a-restored-store-and-drive.md) cannot tell a restart from a restore.

**Tries.** None. It could trust an agent that has run without a break since it last held the disk.

**Test.** `TestARestartOfTheStoreAloneHoldsUpNoLocalDisk` has a marked case, and a control in which every host answers.
