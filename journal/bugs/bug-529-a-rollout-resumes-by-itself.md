# Bug 529: a cancelled rollout resumes by itself

Fixed. An independent review of the whole cluster under faults found it.

**How it showed.** A restore brought the rollout back, paused. After a later restart of the store it ran, and closed a rack.

**Cause.** That the store is intact speaks only of its last beginning, but it ended the pause of any earlier one.

**Fix.** The record keeps the incarnation under which it was first in doubt. Only that incarnation can clear it.

**Cost.** Two restarts need a `ferry resume`, if the second comes before the first is known to have lost nothing.

**Tests.** `TestALaterRestartOfTheStoreDoesNotEndThePauseOfARestore`.
