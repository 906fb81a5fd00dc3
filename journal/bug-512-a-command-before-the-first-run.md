# Bug 512: a command on the destination leaves the guest running nowhere

**State:** fixed, but the fix has a cost that is still open.

**How it showed.** An independent review of the connector to libvirt found it, with no fault. `virsh blockresize`, `dump` or `managedsave` was given on the destination during a move. It aborted QEMU 7.2, or ended the guest before it had run, and the domain stayed `in-doubt`.
The test that we then wrote showed that a confirmed `virsh suspend` was undone too.

**Cause.** The commit ended libvirt's job with the guest paused and its disks inactive. The commands that had waited for the job ran before Ferry's resume.

| Option | Result |
| --- | --- |
| Make the disks active in the job, as a source does | Not possible: a destination's job lets no command through to QEMU (`qemuMigrationJobStart`). |
| Run the guest in the commit | Considered. It would write to a local disk before that had its label. |
| **Keep the job open through the commit, and let Finish run the guest** | Chosen (`vm/domain/finish.go`). `qemuMigrationDstFinishFresh` starts the vCPUs before the job ends. |

That choice had been [turned down as a gain in speed](domain-speed.md), because libvirt ends the QEMU of an open job after any failure. Three things make up for that:

- If libvirtd has died, the keeper gives the job, in libvirt's file, the phase from which the next libvirtd runs the guest and does not end it. It then resumes the guest at QEMU's monitor, as before.
- If libvirt has ended the copy, and the guest is known never to have run, the destination says `Discarded` even after its commit, and the source resumes the guest. The exploration of the handover has that fault now.
- Finish waits while another process has an image locked, since QEMU gets only one try to make its disks active.

**Cost.** A local disk's label cannot be taken back. So if libvirtd is stopped in good order in the few milliseconds between that label and Finish, or Finish itself fails, such a domain loses its memory, and boots from its new disks. Before, only the death of its QEMU did that.
The pause has one call to libvirt less, and one test of each image's locks more. libvirt's time now counts as `resume`, and not as `commit`.

**Open.** An independent tester repeated that loss, and found that a domain with a shared disk can be left in doubt at the same instant, until `ferry recover --resume`.
By reading, the keeper answers the resume as soon as QEMU has gone, before Finish has said that the guest never ran. It should wait for that answer.
A label that no other host has been shown could then be taken back: `relabel` would withhold `arrived` until the guest has run. Neither change is merged, and no test shows the bug. One that froze libvirtd at the commit often held the keeper up before Finish.

**Tests.** `TestNoCommandInAMoveLosesTheGuestOrAChange`, `TestAGuestGoesBackIfLibvirtEndsItsCommittedCopy` and `TestAnArrivingGuestWaitsForAnImageThatIsLocked`.
