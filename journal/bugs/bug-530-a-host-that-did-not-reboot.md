# Bug 530: "every host has rebooted", and one has not

Fixed. An independent review of maintenance found it.

**How it showed.** The command missed one of the canary's two hosts, and the rollout exited 0.

**Cause.** Reboots were expected only from the second rack on, and the count at the end never compared boots.

**Fix.** [Reboots are expected from the start](bug-650-a-late-reboot.md). A rollout that learns of them later names, at its end, each host whose boot is unchanged.

**Cost.** None.

**Tests.** `TestAHostThatTheRebootMissedIsNamed`.
