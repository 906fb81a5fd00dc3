# Bug 687: one crash overrules `--no-reboot`

**Fixed.** An independent review of the fixes to rollouts and commands found it. In a rollout of single hosts, every later host waited for a reboot, and was cordoned.

**Cause.** A rollout learns that its command reboots once most of a rack has rebooted. One host was most of its rack.

**Fix.** Against `--no-reboot`, that takes two hosts. The rule stays, because a late reboot of a reopened rack kills VMs.

**Cost.** None.

**Test.** `TestOneCrashDoesNotMakeARolloutWaitForReboots`.
