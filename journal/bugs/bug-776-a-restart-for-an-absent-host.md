# Bug 776: a drain restarts a VM whose destination is only away

**Fixed.** An independent review of the operator's tools found it. A VM had `--if-stuck restart`, and one host was fast enough for it. That host's agent was stopped for 30 s of a drain of 20 minutes.
After 17 s Ferry rebooted the VM on a slow host. 8d6a4501 waits, and moves it live.

**Cause.** [Bug 560](bug-560-a-hot-vm-is-not-restarted.md)'s fix took "too hot for every host that answers" for "too hot for every host".

**Fix.** A placement that finds such a VM places it again, as if every host answered and no path had failed. If that finds a host, the VM waits for half the time that is left, and is then restarted.
Waiting to the last moment was only considered: the guest would lose its time to shut down, and a spread group restarts one VM at a time.

**Cost.** One more placement while such a VM is blocked, and a later restart if the host stays away.

A drain that was ordered while the host was away still planned the restart at once. That went with [bug 815](bug-815-a-schedule-restarts-for-an-absent-host.md).

**Test.** `TestAVMWaitsForItsOnlyFastDestinationBeforeItIsRestarted`, which failed without the fix.
