# Bug 1210: a drain shuts VMs down, and only then queues for their disks

Fixed. An independent review of the design found it.

**How it showed.** Restarted VMs stayed off while other VMs' disks were copied. The estimate counted no restart's copy, and that for stopped VMs ignored `--bandwidth`: it said 2.2 s for a copy of 164 s.

**Fix.** [One queue](../disk-queue.md) has all such copies, and the estimates count it.

**Tests.** `TestARestartInterruptsAStoppedVMsCopy`, `TestRestartsWaitForTheirDisksTurnsWhileTheyRun`, `TestAnAdmissionCountsTheQueueAndTheCap`, and those of `diskqueue` and `diskmove`.
