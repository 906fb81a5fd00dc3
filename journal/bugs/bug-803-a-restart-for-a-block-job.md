# Bug 803: a drain restarts a domain for a block job

Fixed. An independent review of the promises found it.

**How it showed.** A drain with ten minutes to spare restarted a domain with `if_stuck: restart`, whose `virsh blockpull` would have ended in 15 s.

**Cause.** Every obstacle to a live move counted as lasting.

**First try.** The agent reports the domain's needs beside the obstacle if a block job is at work, and the drain then plans a live move. The review's script still saw a restart: memory is sent before libvirt refuses, so three refusals counted as three moves that had not converged.

**Fix.** That, and a move that a block job or another job of libvirt's has aborted is no setback. A mirror that has caught up never ends by itself, and still counts as lasting when the drain is planned. Without `if_stuck: restart` the drain is refused, as before.

**Cost.** If the job outlasts the deadline, the domain stays, and the drain is incomplete.

**What is left.** If libvirt fails to answer one question of the plan and answers the next, that still passes for a lasting obstacle. This is from reading the code.

**Test.** `TestNoDomainIsRestartedForABlockJob`, which failed with the first try.
