# Bug 115: a VM that a restore brings back writes to a base image

**State:** fixed.

**How it showed.** An independent review took a backup, deleted a VM, and made its disk the base image of another. After a restore, `ferry vm start` booted the deleted VM, which wrote to that image and ruined the overlay.

**Cause.** Whether a disk is another VM's backing file was checked only when it was first put on record.

**Fix.** Once a store has been wiped or restored, every boot from a disk makes that check. An overlay that no host can read just then does not stop such a boot, or one dead host would stop them all.
And the host refuses every boot from a file that is a base image, whether or not its disk is on record.

**Cost.** In such a fleet, each leader has every stopped VM's qcow2 header read once. A VM whose disk has been made a base image without deleting the VM no longer boots.

**Tests.** `TestARestoredVMDoesNotBootFromWhatHasBecomeABaseImage` and `TestADiskThatHasBecomeABaseImageIsNotBooted`.

**Review.** An independent review repeated the case, also with the overlay's VM running and with its host dead, and the boot was refused. But it went ahead if no VM on record had an overlay of the image just then. The host's check was added for that.

A second review repeated all three cases, and each boot was refused.
