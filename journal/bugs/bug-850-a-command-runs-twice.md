# Bug 850: a rack's command runs twice after a restore

Fixed. A review of Ferry's stated limits listed it as K17.

**How it showed.** The store is restored during a rollout whose terminal is gone, and an operator resumes it. A rack that was done after the backup got its command again.

**Cause.** [Only holds and hosts' reports outlasted the store](../rollout.md), and this command changed nothing that hosts report.

**Fix.** With `--no-reboot`, a claim is granted only once a checkpoint names its rack. The controllers and the hosts keep checkpoints. After a restore, such a rack is left out and named at the end, or is `failed` if it is still closed.

**What stays.** A rollout that the backup lacks altogether, and that is ordered anew, is another rollout. A leader of the previous release takes no such checkpoint.

**Cost.** One checkpoint for each rack of such a rollout.

**Tests.** `TestARestoreRepeatsNoCommandThatHasLeftNoTrace`, which was marked to fail, and whose model of the fleet now keeps the checkpoint. `TestARestoreOnNewMachinesRepeatsNoCommand` has a real store and controller, and failed without the fix.
The new test passed 20 runs under load.
