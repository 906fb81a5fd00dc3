# Bug 883: a rollout gives up a drain that is restarting VMs

**Fixed.** It was a lead of an independent review of maintenance.

**How it showed.** In the model of a rollout, a drain that spent 20 minutes on restarts was cancelled three times, and its rack was left out.

**Cause.** Only live moves and stopped VMs' disks counted as progress.

**Fix.** A job's progress says whether a VM is being restarted, or is in a wait that ends in a restart. Those waits last ten minutes at most, since a rollout's drain has the whole rollout's deadline.

**Cost.** A new field, `restarts_vms`.

**Test.** `TestARolloutWaitsForADrainThatIsRestartingVMs`, which failed without the fix.
