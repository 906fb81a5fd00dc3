# Bug 850: a rack's command runs twice after a restore

**Open.** A review of Ferry's stated limits listed it as K17.

**How it shows.** The store is restored during a rollout whose terminal is gone, and an operator resumes it. A rack that was done after the backup gets its command again.

**Cause.** [Only holds and hosts' reports outlast the store](rollout.md), and this command changed nothing that hosts report.

**Tries.** None. Hosts could keep the id of the last rollout that has claimed them.

**Test.** `TestARestoreRepeatsNoCommandThatHasLeftNoTrace` is marked.
