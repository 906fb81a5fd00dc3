# Bug 1063: a viewer reads a rollout's command at the store

**Fixed.** An independent review of the operator's tools found it, by listing the ledger with a viewer's certificate.

**Cause.** The fix of [bug 675](bug-675-viewers-read-a-rollouts-command.md) covered only the controller's API.

**Fix.** The store shows viewers and reflectors no record of a rollout or an event. Viewers read both through the API, as Ferry's commands always have. That costs nothing.

**What stays.** A page that an operator saves has the command.

**Test.** `TestTheStoreShowsAViewerNoRolloutsCommand` failed without the fix.
