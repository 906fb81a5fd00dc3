# Bug 683: a restored rollout calls a rack safe while VMs run there

**Fixed.** An independent review of the fixes to rollouts and commands found it. The rack had been reopened and filled since the backup.

**Cause.** A rollout whose record is in doubt changes no rack's stage until an operator resumes it, and showed the stored stage.

**Fix.** Such a record is shown without a safe rack. The stored stage stays: after a restart that lost nothing, a rack that is rightly powered off would otherwise have failed.

**Cost.** After a restart of the store, a safe rack shows as draining for a moment.

**Test.** `TestARestoredRolloutCallsNoRackSafe`.
