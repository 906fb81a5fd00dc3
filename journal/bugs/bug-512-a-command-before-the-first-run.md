# Bug 512: a command on the destination leaves the guest running nowhere

**State:** fixed, but for the double faults under "What is left".

**How it showed.** An independent review of the connector to libvirt found it, with no fault. `virsh blockresize`, `dump` or `managedsave` was given on the destination during a move. It aborted QEMU 7.2, or ended the guest before it had run, and the domain stayed `in-doubt`.
The test that we then wrote showed that a confirmed `virsh suspend` was undone too.

**Cause.** The commit ended libvirt's job with the guest paused and its disks inactive. The commands that had waited for the job ran before Ferry's resume.

| Option | Result |
| --- | --- |
| Make the disks active in the job, as a source does | Not possible: a destination's job lets no command through to QEMU (`qemuMigrationJobStart`). |
| Run the guest in the commit | Considered. It would write to a local disk before that had its label. |
| **Keep the job open through the commit, and let Finish run the guest** | Chosen (`vm/domain/finish.go`). `qemuMigrationDstFinishFresh` starts the vCPUs before the job ends. |

That choice had been [turned down as a gain in speed](../domain-speed.md), because libvirt ends the QEMU of an open job after any failure. Three things make up for that:

- If libvirtd has died, the keeper gives the job, in libvirt's file, the phase from which the next libvirtd runs the guest and does not end it. It then resumes the guest at QEMU's monitor, as before.
- If libvirt has ended the copy, and the guest is known never to have run, the destination says `Discarded` even after its commit, and the source resumes the guest. The exploration of the handover has that fault now.
- Finish waits while another process has an image locked, since QEMU gets only one try to make its disks active.

**Cost.** The pause has one call to libvirt less, and one test of each image's locks more. libvirt's time now counts as `resume`, and not as `commit`.

**The first fix lost guests.** An independent review stopped libvirtd in good order just before Finish. A domain with a shared disk was left in doubt, and one with a local disk lost its memory.

| Cause | Fix |
| --- | --- |
| The keeper answered as soon as QEMU had gone, before Finish had said that the guest never ran. | It waits for Finish, and does not exit before it has answered. |
| A libvirtd that hangs up gives no answer. | The kernel tells that the call was never read: its write fails, or the socket is reset. |
| A local disk's label could not be taken back. | The source cannot get the label `arrived` while the copy is staged, so the same agent can retract it (`handover.Retract`). |

**What is left.** Without that proof, the domain is in doubt as before: if its keeper or agent restarts at that instant too, or QEMU dies together with a libvirtd that has read the call.
The exploration of the handover takes the label and the resume as one step, and so does not cover the retraction.

**Tests.** `TestNoCommandInAMoveLosesTheGuestOrAChange`, `TestAGuestGoesBackIfLibvirtEndsItsCommittedCopy` and `TestAnArrivingGuestWaitsForAnImageThatIsLocked`.
`TestAGuestGoesBackIfLibvirtCannotRunIt` failed without the second fix, and has passed once with it. The review's case passed 36 moves of 36.
See also `TestFinishIsUnheardOnlyIfTheDaemonHasNotReadIt` and `TestTheDiskOfAGuestThatNeverRanGoesBackUnlessItsLabelWasShown`.
