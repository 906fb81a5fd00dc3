# Bug 26: a domain's state is wrong, and a suspend in mid-copy is undone

**State:** fixed. The last part is under [the end of the bug](#the-end-of-the-bug).

**How it showed.** A domain whose QEMU had died was listed as `stopped`, and a suspended one as `running`. A `virsh suspend` during the copy was undone.

**The cause.** The keeper knew only whether QEMU's process had exited, and what its own gate said. For the third, libvirt reports any suspend during a migration as the migration's own pause.

**The fix.** The keeper hears libvirt's reason for a stop, and leaves no note of a shutdown if QEMU has crashed, so the domain is `lost`. It passes on that libvirt has the guest paused, as the new state `suspended`.

For the third, it listens to QEMU (`vm/domain/suspend.go`). A stop that is followed by another pass, and not by the switchover, is an operator's. If the attempt fails before that shows, the keeper asks QEMU's `query-status`.
Such a stop aborts the attempt, and the keeper notes that it owes a suspend.

**What we thought could not be closed** without a change to libvirt. It resumes a guest after any failed migration, within the job, so the guest runs for a moment before the keeper suspends it again. A suspend that comes in the move's own pause
succeeds and does nothing: libvirt sends QEMU no command, and nobody an event.

**A suspend was undone if the keeper or libvirtd died** before the pass had ended, since only a living keeper hears QEMU's events. Now somebody asks QEMU's `query-status` before libvirt can resume the guest.
A new keeper does so through libvirt, and the agent keeps the stream whole for up to 2 s until it has. A keeper whose libvirtd has died asks at QEMU's monitor, ahead of the next libvirtd.
A keeper first notes that it owes a resume whenever it stops a guest itself, so it takes no stop of its own for an operator's.

**A suspend was undone if QEMU had sent the rest** before the next keeper could ask, since QEMU then reports the same status whoever had stopped the guest. But the events that the last keeper has missed still wait in its job's connection,
which libvirtd holds. The next keeper borrows that, and looks at them (`vm/libvirt/unread.go`). A switchover that follows a pass, with no stop between them, proves that the guest was stopped already. Anything less proves nothing, and the guest runs.

**The keeper learned of a suspend only at the next pass,** which can be minutes away, and ignored one that met an abort. One pure function now reads the events (`vm/domain/stops.go`), and its rule is the reverse of the old:
every stop is the operator's, unless the switchover follows it, the guest has announced it, or the keeper has asked for it. If no switchover follows within 10 ms, the keeper asks QEMU and aborts at once.
A new keeper puts the events that the last has missed through the same function, so it also repeats a suspend that libvirt has undone meanwhile.

Our first version took every stop after the migration's end for a suspend. By reading, a snapshot that had waited for the job would then have left its guest suspended. Such a stop now counts only if libvirt calls it the move's too.

One stop of QEMU's own has no switchover: that of a pause in which a disk cannot be flushed. Taking it for a suspend would leave a guest stopped after a single fault. So a stop that a failure follows counts only
if a living keeper had already cut the stream, or if the keeper was dead, which cuts it too.

**What was then open.**

- If the keeper dies together with the agent just after a suspend, libvirt runs the guest until the agent is back. If it dies together with libvirtd before it has noted the suspend, that is undone, since the events go with libvirtd.
  So is a suspend in the moment in which the keeper has libvirt cancel the job, since QEMU's own stop can be cancelled before its switchover too.
- A `virsh resume` that follows the suspend before the abort has ended waits for the job, and so comes in the moment in which libvirt runs the guest. It fails with "already running", and the keeper then suspends the guest.

**Both need a relay that parses QEMU's stream.** libvirt resumes a guest only after a migration that has failed. A relay could let QEMU finish into nothing, at the speed of memory, and the job could then be closed with no resume.
And once Ferry chooses the moment of the pause, libvirtd can hold the stream until then, so that it outlives the keeper and the agent. Today that would leave a guest paused if both died as QEMU paused it. Neither has been tried.

A way round libvirt's resume was also tried on a lab's libvirt. Begin without change protection, and then a Perform that fails, make libvirt forget that the guest was running. A second Perform opens
the job, and resumes nothing when it fails. The suspend then held with no keeper at all, and a resume worked. But libvirt has no job between Begin and that Perform, and a `virsh blockresize` got through there, after the
definition had been taken for the destination. Nor would libvirt resume a guest that has been sent ahead of the commands that wait. That is [bug 18](bug-18-commands-in-a-move.md) again, which is worse, so it was not kept.
It could still be made to work, by checking the domain again inside the job and making its disks active at QEMU's monitor.

Suspending the guest again as soon as QEMU says that libvirt has resumed it, and so ahead of the command that waits, was tried on a lab too. That command then worked 8 times of 10. It is a race against the end of the job, which nothing can hold open.
The keeper would also have to stop repeating its suspend, or it would undo a resume that had reported success. So it was not kept.

Letting QEMU finish and then closing the job's connection was only considered. The resume would wait for the rest of the copy, and libvirt fails it after 30 s.

An independent review read the new questions to QEMU for a stop of Ferry's own that could pass for an operator's, and found none.

**The cost.** Each copy begins 150 ms later, since QEMU announces no last pass in its first 100 ms. Programs that read a VM's state can meet `suspended`. A QEMU that exits while libvirtd is away counts as crashed.

**An independent review found** that a dead QEMU was still listed as `stopped` if libvirt needed over two seconds to notice it. The keeper now waits for that: `TestADomainWhoseQEMUDiesIsLostAlthoughLibvirtIsLate`.

**An independent review** suspended a guest behind a frozen keeper, and let QEMU send the rest. The suspend held when the keeper alone or libvirtd alone was killed, but for the moment in which libvirt runs the guest.
When both were killed it was undone, as is said above, and now without waiting for the next libvirtd.

**Tests.** `TestADomainWhoseQEMUDiesIsLost`, `TestADomainThatDoesNotRunIsNotListedAsRunning`, `TestASuspendedDomainStaysSuspended`, `TestASuspendOutlastsTheDeathOfTheKeeperOrOfLibvirt`,
`TestTheNextKeeperMayAskQEMUBeforeTheAgentCutsTheStream`, `TestASuspendOutlastsAKeeperThatMissesTheRestOfTheCopy`, `TestASuspendEndsItsAttemptWithoutWaitingForThePass`,
`TestEveryStopThatIsNotTheMovesOrTheGuestsIsTheOperators` and `TestTheNextKeeperFindsASuspendInTheEventsThatTheLastHasMissed`.

## The end of the bug

All that was left came from libvirt's resuming a guest that it had not stopped. So the keeper now takes the way round that was dropped above (`vm/libvirt/suspend.go`).
Begin's job still protects the domain while the destination starts. A Perform that fails then makes libvirt forget, and a second opens the job again a few milliseconds later.

- **A command can come in between.** So the keeper compares the live definition, the disks' sizes and the autostart flags inside the second job, before anybody reads the stream. A change ends the attempt.
- **libvirt no longer resumes a guest that has been sent.** The keeper does, at QEMU's monitor and within the job, so bug 18 stays fixed. With a lock manager it stops the guest again at once, and libvirt resumes it.
- **A libvirtd that restarts resumes the guest whatever it had noted.** With [the relay](../relay.md), Ferry knows that QEMU cannot have paused it yet, and says so in a file. The hook then gives the pause the reason `user`.
- **The keeper repeats a suspend only if libvirt says that the guest runs because a migration was cancelled.** So it never undoes an operator's resume.

Letting libvirtd hold the stream was not tried: the job would stay open while Ferry is dead, and libvirt kills a guest that reboots meanwhile.

**The cost.** A domain that was suspended in its move has the reason `migrating`, since libvirt changes a reason only by running the guest. libvirtd logs one error for each move.

**What was left,** a suspend between QEMU's leave to pause and its pause, was [bug 270](bug-270-a-suspend-just-before-the-pause.md).

**Tests.** `TestASuspendOutlastsTheDeathOfTheKeeperAndTheAgent` and `TestAResumeEndsASuspendThatCameDuringAMove` have lost their marks.
