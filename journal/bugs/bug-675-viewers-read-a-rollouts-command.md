# Bug 675: a viewer reads a rollout's command

**Fixed.** An independent review of the documents' limits raised it. A command may hold a password.

**Cause.** The command is in the rollout's record and in its event, and viewers read both.

**Fix.** One interceptor replaces it in every answer to a viewer that has a rollout or an event.

That left the store's own records, which was [bug 1063](bug-1063-a-command-in-the-store.md).

**Cost.** Viewers' lists of events are copied.

**Test.** `TestAViewerCannotReadARolloutsCommand`.
