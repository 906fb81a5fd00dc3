# Bug 815: a schedule restarts a VM whose destination is only away

**Fixed.** An independent review of the fixes to the control plane found it. A drain was scheduled with `--if-stuck restart`, and accepted as a live move. The only fast host's agent was away for 12 s as its window of 20 minutes opened, and the VM was rebooted after 2 s. 8d6a4501 does the same.

**Cause.** The window's admission runs `planRestarts`, which lacks the wait of [bug 776](bug-776-a-restart-for-an-absent-host.md)'s fix.

**Fix.** Admission still plans the restart, which shows that the drain can finish without the host. It then holds the restart if a silent host could take the VM live (`jobs/job/absent.go`).
That covers schedules and plain drains, and also a VM that only the absent host is able to run. At first the restart was taken back instead, which caused [bug 891](bug-891-a-wait-loses-its-room.md).

**Cost.** If the host stays away, the restart comes after half the window, or ten minutes. A window with no time for the wait gets the restart at once.

**A wrong first try** lost the VM's profile, which a planned restart discards, and so sent the VM to the slow host.

**Test.** `TestADrainThatIsAdmittedWithoutItsOnlyLiveDestinationWaitsForIt`, which failed without the fix.
The review's script passes.

**A later review** showed that the wait left time for only one restart of a spread group. It now counts them all (`TestAWaitForAHostLeavesASpreadGroupTheTimeForAllItsRestarts`).

**Without the fix.** An independent review counted only the VM's own restart again, and that test failed.
