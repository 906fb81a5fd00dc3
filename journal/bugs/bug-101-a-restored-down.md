# Bug 101: a backup makes a running host pass for powered off

**State:** fixed.

**How it showed.** An independent review took a backup while a rack was declared down, brought the rack back, stopped one of its agents, and restored the backup. `ferry host check` and `ferry drain` then said that the host was safe to power off, while a VM ran there.

**Cause.** "Down" in a restored record was taken for the operator's present word.

**Fix.** The controller that finds a store to have been restored, or to have forgotten something, first takes "down" off every host (`census.Taker.takeBackDowns`). A wipe already had that effect. A plain restart changes nothing.

**Cost.** After a restore, each host that is really powered off must be declared down again. Until then drains wait for it, and say so.

**Test.** `TestAHostThatABackupDeclaresDownIsNotSafeToPowerOff`.

**Review.** An independent review repeated the case, and tried old copies of the members' disks in place of a backup. The host was never called safe.
