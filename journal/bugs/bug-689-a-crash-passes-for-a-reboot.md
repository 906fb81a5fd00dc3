# Bug 689: a crash during a rack's command passes for its reboot

Fixed. An independent review of the fixes to rollouts found it.

**How it showed.** A host lost power while a command ran that only asked for a later reboot. The rack was reopened when the command returned, and the reboot then killed two VMs.

**Cause.** Any new boot since the command began counted.

**Fix.** A shutdown stops the agent, which already left a note of that. The agent now reports whether its host's boot followed such a stop. A boot that did not keeps its rack closed until the next boot, `--return-within`, or `ferry undrain`. That covers a crash after the command has returned, too.

Nothing tells a crash from a reset that the command has ordered, so such a command says `--hard-reset`. Learning that from the canary was considered and dropped: the canary is the rack that crashed in the report. Inside a command, `ferry lab power` stands for a shutdown, so the guide's example needs no flag.

**Cost.** A command that resets its hosts, and does not say so, takes `--return-within` for each rack.

**The rest.** An agent of 8d6a4501 reports no crash, but it does say whether its last run was stopped. The controller now goes by that. `TestACrashIsNoticedUnderAnAgentOfTheLastRelease` failed without it.

An agent that was stopped by hand leaves the same note as a shutdown does. The agent could ask systemd whether the machine is going down, but `systemctl stop ferry-agent; reboot` would then hold every rack for `--return-within`.
So `ferry-shutdown.service` keeps a directory that is named for the boot, and removes it when it stops. One that is left from an earlier boot means a crash (`TestACrashIsNoticedAlthoughTheAgentHadBeenStopped`). Whoever stops that unit by hand has told Ferry of a shutdown.

`TestAHostReportsAGuestInAContainerAndACrashAfterItsAgentHadStopped` shows both a crash and a shutdown under systemd.

**Tests.** `TestACrashDuringTheCommandDoesNotPassForItsReboot`, which was marked to fail, `TestACommandThatSaysItResetsItsHostsIsNotHeldUp` and `TestOnlyABootsFirstAgentJudgesWhetherTheHostHasCrashed`. `TestNothingCallsARackSafeThatItsRolloutWillReopen`, the audit's rollouts and a scenario's `rollout` step cut the power from outside the command, and now give the flag.
The simulation's command cuts the power, and its agents take no pushes, so it gives the flag too.
