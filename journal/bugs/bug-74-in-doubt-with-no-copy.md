# Bug 74: a VM whose paused copy has died is still shown as in doubt

**State:** fixed.

**How it showed.** In a round of the audit, a move's destination lost power at the commit, and the hypervisor of the source's paused copy was then killed. No copy
was left. With both hosts up again, `ferry vm list` went on saying `in-doubt` and not `lost` (P16). `ferry recover` then gave the VM a new sequence, and exited with code 3 (P37).

**The cause.** A source that had let go never looked at its own copy again.

**The fix.** A source drops a copy in doubt that has died, and refuses to recover it. The controller then decides as if that host had lost power, so the VM is `lost` once the destination has
answered. A job that ended before the death keeps its words of that time.

**A domain** was not covered at first, because its keeper outlives its QEMU, to decide about the definition. The agent now tells the keeper each second that the copy is in doubt, and the keeper ends if its QEMU has.
It leaves the definition and its marker to the ledger, as a power cut does. Destroying the copy in the usual way was considered, but that undefines the domain, perhaps on both hosts.
`TestADomainThatDiesInDoubtIsLostAndCanBoot` shows it.

**What it cost.** Nothing.

**Tests.** `TestASourceDoesNotKeepACopyInDoubtThatHasDied` in `internal/agent`, and `TestStories/moves-both-die` in `test/audit`.

**An independent review found** that the audit's story passed for any state but `in-doubt`. It now insists on `lost`.

**Runs.** Its new lab test failed without the fix, and passed three runs with it.
