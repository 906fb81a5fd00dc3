# Bug 53: a VM stays paused when it could run

**State:** fixed.

**How it showed.** A VM of 32 GiB was in doubt on a busy source, and `ferry recover` timed out seven times in 71 s. In another case the source's agent restarted
after the release while the store was away. The VM was silent for 30 s, although the two hosts could reach each other after 3 s.

**The cause.** The report of a doubt waited for the whole-memory check, which runs at the lowest priority, inside the handover's only loop. And a released copy's label named
the destination, but did not have its address, so the next agent had to ask the store.

**The fix.** The loop never waits for the check. The report is put off for up to 8 s, and then goes without it. The label has the destination's address. The store is still asked
in the background, in case that host has got another.

**What it cost.** The label has a new field. A copy that an agent of 0.1.0 has released lacks it, and needs the store as before. The report of a large VM in doubt may have no second digest.

**Tests.** `TestAVMInDoubtDoesNotWaitForTheCheckOfItsMemory` and `TestAPauseEndsByTheLinkAloneAfterTheSourcesAgentHasRestarted` in `internal/agent`.

**An independent review** read the handover's loop for other waits, and a stale or missing address in the label, and found nothing more.
