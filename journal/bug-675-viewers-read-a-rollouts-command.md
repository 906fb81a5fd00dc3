# Bug 675: a viewer reads a rollout's command

**Fixed.** An independent review of the documents' limits raised it. A command may hold a password.

**Cause.** The command is in the rollout's record and in its event, and viewers read both.

**Fix.** One interceptor replaces it in every answer to a viewer that has a rollout or an event.

**What is left, by reading.** A viewer may also read the store's documents directly, and the store hides only domains' definitions.

**Cost.** Viewers' lists of events are copied.

**Test.** `TestAViewerCannotReadARolloutsCommand`.
