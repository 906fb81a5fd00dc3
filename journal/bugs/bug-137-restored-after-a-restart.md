# Bug 137: a refusal says that the store has been restored, after a plain restart

**State:** fixed.

**How it showed.** An independent review restarted the whole store while a host was silent. `ferry vm start` was refused, rightly, but with "the store has been restored".

**Cause.** A host must report again after either event, and the messages named only one of them.

**Fix.** Those refusals, and the reason for which a move is postponed, now say "has restarted or been restored".

**Cost.** None.

**Test.** `TestARefusalAfterARestartDoesNotSayThatTheStoreWasRestored`.

**Review.** An independent review saw the new words on real processes. They are also given after a wipe.
