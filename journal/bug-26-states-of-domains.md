# Bug 26: a domain's state is wrong, and a suspend in mid-copy is undone

**State:** fixed in part.

**How it showed.** A domain whose QEMU had died was listed as `stopped`, and a suspended one as `running`. A `virsh suspend` during the copy was undone.

**The cause.** The keeper knew only whether QEMU's process had exited, and what its own gate said. For the third, libvirt reports any suspend during a migration as the migration's own pause.

**The fix.** The keeper hears libvirt's reason for a stop, and leaves no note of a shutdown if QEMU has crashed, so the domain is `lost`. It passes on that libvirt has the guest paused, as the new state `suspended`.

For the third, it listens to QEMU (`vm/domain/suspend.go`). A stop that is followed by another pass, and not by the switchover, is an operator's. If the attempt fails before that shows, the keeper asks QEMU's `query-status`.
Such a stop aborts the attempt, and the keeper notes that it owes a suspend.

**What cannot be closed** without a change to libvirt. It resumes a guest after any failed migration, within the job, so the guest runs for a moment before the keeper suspends it again. A suspend that comes in the move's own pause
succeeds and does nothing: libvirt sends QEMU no command, and nobody an event.

**What is open.** An independent review showed two things, for which a fix may exist.

- Only a living keeper hears QEMU's events, and it knows a stop for an operator's only when the pass has ended. So a suspend is undone if the keeper or libvirtd dies before then.
  The fix left to try is to keep the stream whole and stalled until a keeper has asked QEMU's `query-status`, at the monitor itself if libvirtd has gone.
- A `virsh resume` that follows the suspend waits for the job, and so comes in the moment in which libvirt runs the guest. It fails with "already running", and the keeper then suspends the guest.
  The fix brought this; it is kept because that command reports a failure, whereas the undone suspend had reported success. The fix left to try is to let QEMU finish sending, and to
  close the job's connection, after which libvirt leaves the guest paused. The disks must then be made active before any other command, as in [bug 71](bug-71-a-command-after-libvirtd-restarts.md).

**The cost.** Each copy begins 150 ms later, since QEMU announces no last pass in its first 100 ms. libvirt marks a domain as tainted if the keeper has had to ask. Programs that read a VM's state can meet `suspended`. A QEMU that exits while libvirtd is away counts as crashed.

**An independent review found** that a dead QEMU was still listed as `stopped` if libvirt needed over two seconds to notice it. The keeper now waits for that: `TestADomainWhoseQEMUDiesIsLostAlthoughLibvirtIsLate`.

**Tests.** `TestADomainWhoseQEMUDiesIsLost`, `TestADomainThatDoesNotRunIsNotListedAsRunning` and `TestASuspendedDomainStaysSuspended`.
`TestASuspendOutlastsTheKeepersDeath` and `TestAResumeEndsASuspendThatCameDuringAMove` are marked as expected to fail.
