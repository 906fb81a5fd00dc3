# Bug 782: a restart of the store hides an earlier restore

**Fixed.** An independent review of the operator's tools suspected it from the code.

**How it showed.** A domain was edited after a backup, and its host lost power. The backup was restored, and the store then restarted. An evacuation exited 0, and booted the backup's definition.

**Cause.** The guard asked whether the present incarnation had begun from a restore.

**Fix.** The state of the recovery lists the incarnations since the last that forgot, and the guard asks whether the VM's record is older than those. So do an evacuation that was cut short, and a goal that a new leader finds.
Asking whether the store had ever forgotten would have needed `--lose-state` after every later power cut of the site.

**Cost.** A list of at most 32 incarnations in one document.

**Test.** `recovery.TestARestartHidesNoEarlierRestore`. In a lab, the steps above lost the edit without the fix, and were refused with it, in one run each.
