# Bug 710: two live disks of one epoch

Fixed. A review of Ferry's stated limits listed it.

A move stops with one copy `leaving` and the other `arrived`. An operator gives up the destination, and later, with the destination back, the source. Both copies became live at the same epoch.
Only the ledger told them apart, so a restore of the store could boot the one that had been given up last.

Refusing the second order would leave a VM without a way on when its only remaining copy is the one that came back. So a copy that is chosen takes the serial of the permit that gave its host the VM, and the later choice outdates the earlier.
Under a record from before a restore, it takes only the next epoch, and [the census](bug-269-a-restored-store-and-drive.md) ranks it at the boot.
If the disk has since gone on to a third host, the waiting copy is abandoned instead.

The outdated copy keeps its live label and its name. Ferry does not boot it, and an operator must delete it before the VM can move there.

`TestOfTwoCopiesThatAnOperatorHasChosenInTurnTheLaterPrevails` shows it. No test covers the third host.
The test failed without the fix, and has passed once with it.
