# Bug 665: a deleted VM takes another VM's disk away

Fixed. An independent review of the operator's tools found it.

A VM was deleted, and a new one was given its image. A restore of the store brought the first one back, so two stopped VMs had one file. The new VM could not leave its host.
A drain moved the file as the deleted VM's disk, and left its true owner without one.

A disk keeps its earlier IDs, so each VM's ID fitted it. A boot asks whether another VM's record has the disk (`CheckDiskIsFree`), and a drain did not.

## The fix

- The controller makes the boot's check before it copies a stopped guest's disk, and in the dry run.
- That check knows only guests. So the source also asks whether one of its domains, or another guest, writes a file that is to leave: at the offer, and again just before the files are hidden.

Both VMs stay, as neither may boot, and the drain says to delete the one that should not have the disk. Ferry does not guess which that is.

It costs two listings of the source's domains for each stopped VM. If libvirt is installed there and does not answer, stopped guests stay too.

## The tests

`TestADeletedVMThatARestoreBringsBackTakesNoOtherVMsDisk` and `TestAStoppedGuestTakesNoDomainsDisk`. Each failed without the fix, in one run.
