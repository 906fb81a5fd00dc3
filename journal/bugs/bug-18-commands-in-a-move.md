# Bug 18: a `virsh` command in mid-copy runs on the sealed source

**State:** fixed.

**How it showed.** libvirt lets a command wait for a move's job, for up to 30 s. `virsh blockresize` then aborted the source's QEMU, and the guest was lost. A new disk, an edit or a snapshot
was confirmed and lost. `virsh resume` ran a released copy.

**The cause.** The seal closed the job, which is also libvirt's lock on the domain.

**The fix.** The job stays open until the guest runs again or the copy has ended, and the seal is `SIGSTOP` (`vm/domain/seal.go`). A failed move is confirmed as failed, so libvirt resumes
the guest before any waiting command. A move that succeeds is confirmed with `VIR_MIGRATE_UNDEFINE_SOURCE`, so waiting commands fail. That flag deletes a TPM's state, which is first saved in `departed/`.

`virsh define` alone does not wait for the job. Before the seal it aborts the attempt. From the seal on it fails, because the keeper puts a directory where libvirt would write the new file (`vm/libvirt/edits.go`).

**A first trial hung all of libvirtd** if the keeper died: libvirtd asks QEMU something when a job's connection closes, in its main thread. So the keeper now gives libvirtd its own end of that
connection to hold (`virDomainFDAssociate`), and the next keeper ends the job from another connection. A duplicate in the agent was considered, but both can die. One parked in QEMU would hand a guest's process the rights of root.

**An abort can hang libvirt's job.** The fault test met this once: `virDomainAbortJob` came in QEMU's pause, and the job then waited for a pause for ever, while the guest ran. So the keeper leaves the cut stream a second
to fail the job, and suspends the guest for a moment if the job outlasts ten. No test can aim at that race.

**The cost.** A query that needs the sealed QEMU waits until the copy ends or resumes, which is long for a domain in doubt, and it holds one of libvirtd's workers meanwhile. A libvirtd that is told to stop then may have to be killed.
A libvirtd that restarts forgets the job, which was [bug 71](bug-71-a-command-after-libvirtd-restarts.md).

**An independent review found** that this suspend could leave a guest paused for ever. Storage that stalled for ten seconds held the abort up; the job then ended just before the suspend, which libvirt took for an operator's.
The keeper now notes first that it owes a resume. `TestADomainRunsAgainAfterItsStorageHasStalledAnAbort` stalls such an abort, but passed three times of three without the fix, since it cannot choose which comes first.
`TestASuspendThatHastensAnAbortLeavesNoGuestPaused` plays libvirt in that order, and fails without it. The review also filed [bug 77](bug-77-a-resumed-destination.md), for `virsh resume` on the destination.

Another found that the keeper aborted whatever job libvirt had after a failed move, even a backup that had begun since. It now aborts only a migration: `TestAFailedMoveEndsNoBackup`. A later review read that, and found no fault.

**Tests.** `TestWhatLibvirtConfirmsDuringAMoveIsKept`, `TestResizingADiskDuringAMoveLosesNoGuest`, `TestASourceGivesUpADefinitionThatHasSnapshots`, `TestResumingAReleasedCopyRunsNoSecond`,
`TestAnEditOfADomainThatHasLeftIsNotConfirmed`, `TestLibvirtAnswersAfterTheKeeperOfASealedCopyHasDied` and `TestACommandThatWaitsLosesNoGuestWhenTheKeeperDies`. The exploration finds the bug if the job is closed: `TestADomainIsChangedAfterItWasSentIfItsJobIsClosed`.
