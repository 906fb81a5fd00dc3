# Bugs 940 and 941: a hook's passing failure refuses a job, and its `leave` has no ID

**Fixed.** An independent review left both as [leads](leads-of-domains-and-tools.md), and one run in a lab showed each.

| Bug | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 940 | A `check` that exited with 75 during the plan refused the whole job. | Only an attempt was ever repeated. | A plan's check is repeated for 5 s. An obstacle that outlasts those is reported, like any other that a plan finds. |
| 941 | `leave` had an empty `FERRY_MOVE` after `ferry vm start --at`. | The new host chose the boot's ID at random. | Both hosts derive it from the domain's UUID and its record's sequence. |

**Cost.** Such a plan takes up to 5 s longer. A host that returns only after the domain has moved on gives `leave` an ID that no `prepare` had.

**Tests.** `TestAPlansCheckIsRepeatedOnlyIfItsObstacleMayPass` and `TestALeaveFollowsTheBootOfATransientDomainOnAnotherHost`.
