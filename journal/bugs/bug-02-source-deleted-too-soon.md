# Bug 2: a source deletes its copy although the other has never run

**State:** fixed.

**How it showed.** The destination's hypervisor was stuck at its first resume, and the operator restarted that agent, as the runbook says. The job then said
`committed`, and the source deleted its copy. When the stuck hypervisor was killed, the VM was lost.

**The cause.** A keeper opens its gate before it tells the hypervisor. Only the agent that had asked for the resume waited for the guest to run. The next agent
took the open gate for proof, and its claim settled the move.

**The fix.** The proof now lives in the keeper, and every claim asks for it before it writes the record (`keeper.Copy.ConfirmRan`). A new agent also goes on
with the wait: until the guest has run, the copy is not adopted, advertised or spoken for, so the source shows the VM as in doubt. The same goes for a domain that libvirt
has yet to resume. Keepers of 0.1.0 already say whether their guest has started, so they are covered too.

**What it cost.** One round trip to the hypervisor before a move settles, after the pause. A hypervisor that freezes just after its resume keeps its move from settling until it thaws.

**Tests.** `TestTheSourceKeepsItsCopyUntilTheOtherHasRunThoughThatAgentRestarts` and `TestACopyThatFreezesAfterItsCommitGetsTheVMOnlyOnceItIsThawed` in `internal/agent`.
`TestAnOpenGateIsNoProofThatTheGuestHasRun` in `internal/vm/keeper`. The handover's exploration now opens the gate and starts the guest in two steps, and finds this bug if the wait is taken out.

**An independent review** found nothing more. The first script no longer reaches the case, since a hypervisor that freezes so early is now found before the commit. So the review froze one
at the commit in a lab, and restarted its agent. Without the fix the move settled. With it the source kept its copy, and `ferry recover` resumed that once the stuck hypervisor was killed.
