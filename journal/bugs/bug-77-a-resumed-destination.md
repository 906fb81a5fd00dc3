# Bug 77: `virsh resume` on a move's destination runs a second copy

**State:** fixed.

**How it showed.** An independent review ran `virsh resume` on a destination that had loaded the guest, before the commit. The pause was then called off, and both copies ran.

**The cause.** libvirt ends the destination's job when the guest is loaded, and then obeys anybody. [Bug 18](bug-18-commands-in-a-move.md) sealed only the source.

**The fix.** That job now stays open until the commit, and holds every command back (`vm/domain/receive.go`). The keeper learns from QEMU's own event that the guest is loaded. The commit writes its label, and then ends
the job. A resume that has been waiting then runs the only copy that may run. The job's connection is anchored as the source's is, so it outlasts the keeper.

libvirt ends the QEMU of an open job when it restarts or fails. The keeper's note says whether the job can have ended. If not, the guest has never run there, the commit fails, and the source takes it back.

An independent review held libvirt inside the end of that job, with a resume waiting. It then killed the keeper, the agent or libvirtd, or sent libvirtd SIGTERM. The guest ran once each time. If libvirtd is killed just
then, the source stays paused until it is back.

**The cost.** A libvirtd that restarts on the destination before the commit aborts the attempt. If it dies in the instant at which it ends the job, or the agent dies in the commit as well, the domain can be in doubt.
The end of the job was in the pause already, and now comes later in it. The note has two more fields.

**Tests.** `TestResumingTheDestinationsCopyRunsNoSecond` and `TestADomainRunsOnceWhileSomebodyKeepsResumingIt`.
