# Bug 791: a starved source gives its moves up

**Open.** [A run on real hosts](runs-on-real-hosts.md) found it.

**How it showed.** Five moves from sources with an overloaded CPU aborted with "the move's path has stopped carrying its pages". No path was cut, and four had over 18 minutes left.

**Cause.** We suspect `precopy.Outlook`, which takes 3 s without a byte for a rate of zero from then on. Nothing has confirmed that on those hosts.

**Tries.** None.

**Test.** `TestAMoveWithAnHourLeftOutlastsFiveSecondsWithoutItsSender` is marked. It shows the suspected cause, with the same message, and starves no real process.
