# Bug 541: an evacuation misses VMs, boots stopped ones, or fails for a prepared host

**Found by** independent reviews of the operator's tools and of the fleet.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a wipe or a restore, `host evacuate` exited 0 without the VMs that had run there. | It listed the VMs before the controllers had put theirs back, and they put each back as stopped. | It waits for the recovery. A controller notes a boot as owed before it puts back a VM that was running on a host that is down. |
| A repeat booted a VM that had been stopped since. | The stop of a stopped VM changes no record, so the boot was still owed. | A stop takes the VM off every evacuation's list before it is confirmed. |
| With a prepared drain, nothing booted for a minute. | Destinations wait that long for a patient source. | A boot tells the destination of a dead host's move to stop waiting. |

Putting such VMs back as "may be booting" would have needed no list. But `vm start` would then have asked for `--fenced` again, after `host down --fenced`.

**Cost.** Each stop reads the ledger once more. After a wipe or a restore, every other silent host must be fenced before one is evacuated. A destination of 8d6a4501 still waits its minute.

**Tests.** `TestAnEvacuationAfterAWipeBootsTheVMsThatRan`, `TestNoEvacuationBootsAVMThatWasStoppedSinceItsHostDied` and `TestAHostWithAPreparedDrainIsEvacuated`.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
