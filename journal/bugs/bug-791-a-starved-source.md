# Bug 791: a starved source gives its moves up

**Fixed.** [A run on real hosts](../runs-on-real-hosts.md) found it.

**How it showed.** Five moves from sources with an overloaded CPU aborted with "the move's path has stopped carrying its pages". No path was cut, and four had over 18 minutes left.

**Cause.** `precopy.Outlook` took the rate of any three slow seconds for the rate from then on, however much time the move had. The threads that copy have a tenth of the weight of the one that
watches them, so the watcher can run while they do not. That is the only code with this message, but those hosts were not traced.

**Fix.** A shortfall is expected to go on only once it has lasted for a tenth of the time that is left, from 3 s to 45 s. Heartbeats still find a cut path in 1.5 s, and the controller still
lends a lagging move's share to others, and sends a crawling move elsewhere.

**Runs,** one each, with a deadline of 20 minutes:

| | Before | After |
| --- | --- | --- |
| The source's link falls from 1 Gb/s to 2 Mb/s for 8 s | Aborted: "needs at least 53m28s more". The retry committed. | Committed at the first attempt. |
| The source's agent shares one core with three spinners of the largest weight | Committed at the first attempt. | Not run. |
| The same with ten spinners | Two aborts, then committed. | The same. |

With ten spinners the whole agent stands still for seconds, and misses its heartbeats. Nobody can tell that from a frozen host, so those aborts are right.

**Cost.** A move whose only path has really become too slow is given up after up to 45 s, and not 3 s.

**Test.** `TestAMoveWithAnHourLeftOutlastsFiveSecondsWithoutItsSender` failed before the fix. It starves no real process.
