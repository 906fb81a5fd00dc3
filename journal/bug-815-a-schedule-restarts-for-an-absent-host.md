# Bug 815: a schedule restarts a VM whose destination is only away

**Open.** An independent review of the fixes to the control plane found it. A drain was scheduled with `--if-stuck restart`, and accepted as a live move. The only fast host's agent was away for 12 s as its window of 20 minutes opened, and the VM was rebooted after 2 s. 8d6a4501 does the same.

**Cause.** The window's admission runs `planRestarts`, which lacks the wait of [bug 776](bug-776-a-restart-for-an-absent-host.md)'s fix.

No fix has been tried, and it has no test.
