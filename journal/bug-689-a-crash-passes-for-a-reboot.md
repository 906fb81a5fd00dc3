# Bug 689: a crash during a rack's command passes for its reboot

**Open.** An independent review of the fixes to rollouts found it. A host lost power while a command ran that only scheduled a later reboot. The rack was reopened when the command returned, and the reboot then killed two VMs.

**Cause.** Any new boot since the command began counts. The hosts' reports look the same as for a command that reboots its hosts, and waits for them.

**What is left to try.** A host that has a shutdown scheduled with systemd already stays closed. For any other reboot, the command would have to say which boot it expects. No attempt has been made.

**Test.** `TestACrashDuringTheCommandDoesNotPassForItsReboot`, which is marked to fail.
