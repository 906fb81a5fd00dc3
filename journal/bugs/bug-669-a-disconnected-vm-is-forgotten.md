# Bug 669: a wipe or restore forgets a disconnected external VM

Fixed. An independent review of the operator's tools found it. The store gave the VM's address to a new VM.

**The cause.** An agent puts back the records of its copies, and a disconnected VM has none. The controllers' register left out every external VM on a host with an agent.

**The fix.** The register has those too. One that no agent has comes back as a backup would have it, and is connected when its interface appears, under the checks for a restored record.
Keeping the record on its host was not tried: that puts a VM back as stopped, which an external VM never is.

**What it costs.** A line in each controller's register for each external VM. That was not measured on a large fleet. The VM is still forgotten if every register is lost with the store.

**A false alarm.** The fix was first held back because the command's tests did not finish. No test hangs with it. On four loaded cores, 301 of them had passed after 400 s, and none that was left had run for over 6 s. With 16 at once and no limit, all passed.

**The tests** are `TestADisconnectedExternalVMIsPutBackAfterAWipe` and `TestADisconnectedExternalVMOutlastsAWipeUnlessItWasDeleted`, which failed without the fix. It covers a wipe, and not a restore.
