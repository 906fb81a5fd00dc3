# Bug 11: a source lets go for a copy that cannot run

**State:** fixed.

**How it showed.** In each case the VM ended up paused, running nowhere.

1. A stand-in's staged keeper or hypervisor had frozen or died during the copy, and its agent still said `transferred`.
2. The staged keeper died just before the commit. The VM was left in doubt, although the destination knew that it had never run.
3. A source that had no descriptor left sent no device state, and the destination committed a guest that could not be resumed.
4. By reading: QEMU says yes to a resume, and halts the guest if KVM then fails to enter it. The move settled, and the source's copy was deleted.

**The cause.** "I can run it" and "it runs" were said without asking the keeper and the hypervisor. A failed commit was treated as a loss of power.

**The fix.** Both processes must answer at three points.

| When | If they do not |
| --- | --- |
| Before `transferred`, even for a VM without devices. Missing device state is an error on both hosts. | The VM stays on its source. |
| At the commit. A keeper that is silent for 5 s is killed, which is safe because it was never told to resume. | The destination says `discarded`, and the source resumes the VM. |
| Before the claim. QEMU is asked for its run state, under KVM no sooner than 10 ms after the resume. | The source keeps its copy. |

A keeper also asks QEMU about any stop that nobody ordered. It ends a guest that QEMU has halted for good, so that VM is shown as in doubt or lost, and not as running.

A copy that dies after its commit still leaves the VM in doubt, with the source's copy whole. Once a resume has been sent, nobody can know whether the guest answered a client.

**What it cost.** A round trip to the hypervisor at the commit, inside the pause, and for a stand-in one more to its keeper and to itself. A move under KVM settles up to 10 ms later. Requests to keepers have
a new field, which those of 0.1.0 ignore: the staged copy is always a new keeper's.

**Tests.** `internal/agent/copyfaults_test.go` kills and freezes single keepers and hypervisors on both hosts, phase by phase. So does the handover's exploration (`deaths_test.go`). The first cases are
`TestASourceDoesNotLetGoForAStagedCopyThatHasFailedAlready`, `TestACommitThatFailsLeavesNoDoubt` and `TestDeviceStateThatDoesNotArriveIsAnError`.
The halted guest is tested against a model of QEMU's monitor (`internal/vm/qemu/halt_test.go`), and the 10 ms are a guess: no failure to enter a guest has been provoked under KVM.

**An independent review found** two more cases, and both are mended.

- The fix could lose a VM. A new agent made the commit of an adopted copy again, and so destroyed it if its hypervisor was silent for 2 s, although the source might have lost power since.
  A commit is now made once, and after it a slow copy is waited for (`TestANewAgentDoesNotGiveUpACommittedCopyForBeingSlow`).
- A domain's staged keeper that froze before the commit left the guest paused for good. One that is silent for 5 s at the commit or the discard is now replaced, which the domain
  does not notice (`TestAStagedDomainsFrozenKeeperLeavesNoGuestPaused`).

**A later review** found that limit gone once the keeper had been frozen for most of a minute. The agent asks for its state every few seconds, each call that it gives up stays queued on the keeper's socket,
and a call to a full socket waited with no limit. So the copy was never discarded, and a move from such a keeper could not be refused or cancelled. The limit now covers connecting, and the keeper is killed
by way of the connection that the agent already holds (`domain.TestAKeeperThatHasLongBeenStuckIsStillGivenUpAndReplaced`). An independent review read that change, and found nothing.

A keeper or a hypervisor that freezes after the commit, or a domain's QEMU that freezes once it has loaded the guest, is still waited for. The source keeps its copy meanwhile.
