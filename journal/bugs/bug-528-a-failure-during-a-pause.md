# Bug 528: a canary that fails during a pause stops nothing

Fixed. An independent review of maintenance found it.

**How it showed.** Half of the canary's hosts died during a pause. After `resume`, two more racks got the patch.

**Cause.** Only a running rollout could stop. Pausing a stopped rollout erased its reason too.

**Fix.** A paused rollout stores and shows why it would have stopped, and stops when the pause ends. Stopping at once was considered, but that would resume its paused drains.

**Cost.** The operator resumes twice.

**Tests.** `TestAFailureCountsInSpiteOfAPause`.
