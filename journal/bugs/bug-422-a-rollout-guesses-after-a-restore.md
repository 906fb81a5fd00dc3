# Bug 422: after a restore, a rollout repeats or skips a command

Fixed. We found these three by reading, while looking for the cause of [a failed audit](../two-unexplained-failures.md). A unit test reproduced each.

| What happened | Cause | Now |
| --- | --- | --- |
| A rack that had crashed earlier was counted done, with no command, and the rollout exited 0. | Any reboot since the order passed for the command. | The record follows the boots of racks that wait. A rack whose only evidence is a later reboot gets no command, and is named at the end. |
| A rack that was done got its command again. | Its hosts were silent at `ferry resume`, and the rollout looked only then. | The rack stays *doubted* until its hosts have answered. |
| A rack got its command again while its hosts were rebooting. | The restored ledger still showed VMs there, which passed for an unfinished drain. | Only a host's own report of a running VM shows that. Otherwise the rack is `failed`, and an operator decides. |

The first needs only a restore. The other two also need that no terminal puts its newer record back before the resume.

One case is left. A command that changed nothing which hosts report, on a rack that has been reopened, leaves no trace. It runs again if the store forgets it and no terminal remembers.

**Tests.** `TestARackThatCrashedBeforeARestoreStillGetsItsCommand`, `TestARackThatIsSilentAtARestoreGetsNoSecondCommand` and `TestRestoredRecordsOfVMsDoNotHideACommand`.
