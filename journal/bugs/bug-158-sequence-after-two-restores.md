# Bug 158: after two restores, one sequence is given to two hosts

**State:** fixed.

**How it showed.** An independent audit found it. A backup was restored, and a drain gave a stopped VM to another host. The same backup was restored again, while that host and the controllers got their old disks back.
`ferry vm start` then booted the VM on its first host, at the sequence that the other had been given. The routes followed, and the VM answered.

**Cause.** `handover.Reboot` adds the same jump to the backup's sequence each time, and nothing that remembered the first time was left but the routes. [Bug 80](bug-80-a-sequence-given-twice.md)'s fix reads those only for a new VM.
If the old route wins the tie, the repair of stale routes outbids it. If the new one wins, the tie stays.

**Fix.** The [one gate](../recovery.md) before a new permit reads the VM's sequence in a few hosts' tables, and the record goes above it. A start does that among its checks, and so outside the lock on placement.
A jump that depends on the incarnation was considered. It would only make a tie unlikely, and the second boot would often be the lower one.

**Test.** `cli.TestEachRestoreOfOneBackupBootsAVMAtANewSequence` plays the audit's story. It replaces a test of the arithmetic alone, which no reading of the routes could have reached.
