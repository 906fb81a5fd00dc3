# Bug 969: a standby resets a watcher's stream

**Fixed.** An independent review of clients found it. `WatchJob` at a standby ended in an internal error, where the API promises `unavailable`.

**Cause.** The guard that sends callers away covers only unary calls, so the one stream used a term that did not exist.

**Fix.** The stream makes that check itself, at no cost.

**Test.** `TestAStandbySendsAWatcherToTheLeader`.
