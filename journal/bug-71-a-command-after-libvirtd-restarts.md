# Bug 71: after libvirtd restarts in a pause, a command can kill the guest

**State:** fixed in part.

**How it showed.** The fix of [bug 18](bug-18-commands-in-a-move.md) left this. The source's libvirtd restarts after QEMU has sent the guest, and the move is then called off or recovered.
A `virsh blockresize` that reaches QEMU before the keeper's resume aborts it, since its disks are inactive. The keeper needs about 50 ms after libvirtd is back. For a domain in doubt, the command can wait 30 s for the recovery.

**The cause.** A new libvirtd has forgotten the job that held such commands back, and serves those that wait in no order.

**The fix.** When libvirtd goes, the keeper connects to QEMU's monitor, ahead of the next libvirtd (`vm/domain/monitor.go`). If the guest is to stay, it has QEMU continue and stop again, which makes the disks
active, and only then lets libvirtd in. libvirt still does the resume, since it may have leases to take.

**The cost.** A keeper that is frozen at that moment keeps libvirt from that one domain.

**An independent review found** that the guest was still lost if the keeper died as well. A new keeper now takes that place if libvirtd is still away: `TestACommandLosesNoGuestAfterLibvirtAndTheKeeperHaveDiedInThePause`.

**Open: libvirtd is back before the new keeper,** and so is first at the monitor. `TestACommandLosesNoGuestIfLibvirtIsBackBeforeTheKeeper` expects the bug. The fix left to try is for the agent to keep a place there too, which would still leave the death of all three.

**Tests.** `TestACommandLosesNoGuestAfterLibvirtHasRestartedInThePause`.
