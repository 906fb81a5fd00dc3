# Bug 906: a webhook whose token is replaced skips its backlog

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** The token in a webhook's URL was replaced, and the events that were waiting were never delivered.

**Cause.** Its position was kept by URL.

**Fix.** A new URL takes over from a removed one of the same host.

**Test.** `TestAWebhookKeepsItsBacklogWhenItsTokenIsReplaced` failed without the fix, and passed 20 runs under load.
