# Bug 158: after two restores, one sequence is given to two hosts

**State:** open. No harm has been seen.

**How it showed.** An independent audit found it. A backup was restored, and a drain gave a stopped VM to another host. The same backup was restored again, while that host and the controllers got their old disks back.
`ferry vm start` then booted the VM on its first host, at the sequence that the other had been given. The routes followed, and the VM answered.

**Cause.** `handover.Reboot` adds the same jump to the backup's sequence each time, and nothing that remembered the first time was left but the routes. [Bug 80](bug-80-a-sequence-given-twice.md)'s fix reads those only for a new VM.
If the old route wins the tie, the repair of stale routes outbids it. If the new one wins, the tie stays.

**Considered, and not tried.** `Controller.renew` could ask the hosts' tables as a creation does. Each start and each reassignment after a restore could then wait 2 s for a frozen host, between its checks and its write.

**Test.** `TestEachRestoreOfOneBackupBootsAVMAtANewSequence` is expected to fail. It shows only the arithmetic, so that fix would need a test in the lab instead.
