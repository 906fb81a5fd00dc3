# Bug 71: after libvirtd restarts in a pause, a command can kill the guest

**State:** fixed.

**How it showed.** The fix of [bug 18](bug-18-commands-in-a-move.md) left this. The source's libvirtd restarts after QEMU has sent the guest, and the move is then called off or recovered.
A `virsh blockresize` that reaches QEMU before the keeper's resume aborts it, since its disks are inactive. The keeper needs about 50 ms after libvirtd is back. For a domain in doubt, the command can wait 30 s for the recovery.

**The cause.** A new libvirtd has forgotten the job that held such commands back, and serves those that wait in no order.

**The fix.** libvirtd calls Ferry's hook when it starts, before it reads its domains' status files. The hook changes the phase of a marked domain's job there from "sent" to "failed". libvirtd then resumes that guest as it takes the
domain back, ahead of every command. This needs no process of Ferry's. A copy that must not run is sealed, and its QEMU hears nothing until the keeper lets it go on. So is one whose image has been replaced.

The first fix is kept for hosts that still have an older hook: when libvirtd goes, the keeper connects to QEMU's monitor ahead of the next, and has the disks made active (`vm/domain/monitor.go`).
An independent review found that this alone fails if the keeper dies too, and libvirtd is back first.

It found two more gaps. Nothing noticed a missing link, or an older hook that an upgrade had kept: the doctor and the dry run now refuse both. And each of libvirt's modular daemons calls the hook
when it starts, which changed the file of a job that `virtqemud` still had open: only libvirtd and `virtqemud` now do.

It also restarted libvirtd, the keeper and the agent of a released source, and the copy stayed sealed. Only a SIGCONT by hand then let libvirt resume it, until the keeper paused it again. So the keeper now also freezes a released copy, by the cgroup that libvirt has
made for QEMU's main thread (`vm/domain/freezer.go`). No signal undoes that, and SIGKILL still ends the copy. It comes just after the release, and so adds nothing to the pause. `TestSIGCONTRunsNoReleasedCopy` shows it,
in a cgroup that the test has made as libvirt would.

Root can thaw that cgroup too, as it can command QEMU's monitor, and no fix is possible against that. [The first promise](../../docs/promises.md#libvirts-domains) says so.

An independent review found by reading that the cgroup was known by its name alone, so the keeper would have frozen a whole container named `emulator`, and itself. It must now be one of threads, as libvirt's is:
`TestOnlyADomainsOwnCgroupIsFrozen`. It found no order of crashes that leaves a copy frozen which is to run. No test has met a cgroup that libvirt itself has made.

**A host whose libvirt makes no cgroup of version 2** had only SIGSTOP. The keeper now makes one for each attempt, inside the cgroup that QEMU is in, so every limit still applies. It moves QEMU there before the copy,
because the kernel may wait for all CPUs to do that, and moves it back if the guest stays. A new keeper finds the cgroup by its name. `TestSIGCONTRunsNoReleasedCopyThatHasNoCgroup` shows it.

The freezer of version 1 was only considered: what it has frozen cannot be killed until it has been thawed, so `virsh destroy` would fail. So was mounting `cgroup2` on a host that has none, but a mount's options hold for the whole machine.
The dry run refuses such a host as a source, and says what to mount.

**The cost.** The hook edits a file of libvirt's, whose form libvirt keeps for its own upgrades. A keeper that is frozen when libvirtd restarts keeps it from that one domain.

**Tests.** `TestACommandLosesNoGuestAfterLibvirtHasRestartedInThePause`, `TestACommandLosesNoGuestAfterLibvirtAndTheKeeperHaveDiedInThePause`, `TestACommandLosesNoGuestIfLibvirtIsBackBeforeTheKeeper`
and `TestACommandLosesNoGuestThatWasSentAndNeverSealed`. The later gaps have `TestTheDryRunAndTheDoctorInsistOnTheHook` and `TestAnotherDaemonOfLibvirtsLeavesAnOpenJobAlone`.
