# Bug 1216: a schedule refuses an emergency, and history and events mislead

**Fixed.** An independent review of a month's operations found these.

| How it showed | Fix |
| --- | --- |
| Next week's schedule of a rack refused today's drain of one failing host. | Only a drain of a whole scheduled place needs `--now`. |
| `ferry history VM` listed a cancelled schedule as an aborted move. | It leaves out a schedule or a preparation that was cancelled or has expired. |
| `ferry events NAME --last 3` could print nothing. | It counts the events that mention the name. To find them, it reads the whole log. |

**Tests.** `TestARacksScheduleLetsOneOfItsHostsBeDrained` and `TestAScheduleThatWasCalledOffIsNoMoveAndItsEventsCanBeCounted`.
