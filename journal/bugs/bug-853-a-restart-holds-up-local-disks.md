# Bug 853: a restart of the store holds up local disks while any host is away

Fixed, for a restart that every controller outlives. A review of Ferry's stated limits listed it as K44.

**How it showed.** No stopped VM with a local disk booted, moved or autostarted, until that host answered or was given up with `ferry recover --lose-writes`.

**Cause.** [The census of labels](bug-269-a-restored-store-and-drive.md) could not tell a restart from a restore.

**Fix.** A running process's memory is not restored with a drive. A record needs no census if, at each beginning of the store since it was written, every controller kept running, all recalled the same places of VMs, and no checkpoint showed a loss.
Trusting the disk's agent instead was considered. It cannot see what was done while its host was cut off.

**The limit.** After a power cut of the whole control plane, the census still waits. Take a second run, in which the disk has moved to the absent host, and all other drives have been restored from before that.
Every machine that answers has the same bytes in both runs, and in the second a boot would lose writes. The census also waits if only one controller has restarted, since that one may have led.

**Test.** `TestARestartOfTheStoreAloneHoldsUpNoLocalDisk`, which was marked to fail. It now runs the controller's backup too, and checks that a later restart does not hide a controller's. It failed without the fix.
It passed 20 runs under load.
