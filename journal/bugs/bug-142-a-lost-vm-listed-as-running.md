# Bug 142: a lost VM is listed as running after a refused command

**State:** fixed.

**How it showed.** An independent review found it on real processes, 3 times of 3. After a refused `ferry vm create`, a lost VM was listed as `running` until its host's next poll.
With several commands at once, `ferry vm create` and `ferry recover --boot` exited 0 and said that it ran.

**Cause.** Any command that might boot a VM, and any change of its record, put its host's report out of date. A VM with no current report was taken to run.

**Fix.** If the last report has no copy, a VM is called running only if something has since brought one: a boot that the host has confirmed, a move, or a claim. Otherwise it is `unknown`.

**Cost.** One more time in the controller's memory for each VM.

**Test.** `TestALostVMIsNotCalledRunningAfterAChangeThatBootsNothing`.

Another review checked that the test of the inventory fails without the fix.
