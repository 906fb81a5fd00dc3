# Bug 50: events are missing or skipped, and other small wrong answers

**State:** fixed.

| How it showed | Cause, and fix | Test |
| --- | --- | --- |
| A schedule that a restart of the store paused had no event. | The pause was saved only after a restore. It is now always saved. | `TestAScheduleThatARestartOfTheStoreHasPausedLeavesAnEvent` |
| Giving a stopped VM to another host left no event. | It now leaves `vm.reassign`. The event follows the write, so a leader that dies between the two loses it. | `TestGivingAStoppedVMToAnotherHostLeavesAnEvent` |
| `events --after` skipped events once the store had begun again twice. | The log knew only its latest beginning, and now keeps 32. For an id of an incarnation that it never knew, it begins with the oldest. | `TestAScriptMissesNoEventAfterAWipeAndARestart` |
| `ferry cancel db` cancelled a schedule with the id `db`, and left the move of a newer VM `db` running. | An id came before a name. A name that means two live jobs is now refused, and an ended job's id hides nothing. | `TestAnIDDoesNotHideAVMThatGetsItsName` |
| A schedule in the year 9999 broke `history --json`. | Its window ended in 10000. A time after 9000 is refused. | `TestAFarScheduleLeavesTheHistoryReadable` |
| A new time resumed a paused schedule. | The new plan dropped the pause, and now keeps it. | `TestANewTimeDoesNotResumeAPausedSchedule` |
| Of several equal `vm create` commands at once, some exited 3 with "has no room". | The agent took one boot's reservation for a lack of room. Boots of one VM now take turns. | `TestSeveralBootsOfOneVMAtOnceAllSucceed` |
| A job whose deadline passed while no controller led told the operator to run `ferry doctor` on healthy hosts. | The new leader had no profiles yet. It now gives the real reason. | `TestAJobThatHadNoLeaderAtItsDeadlineBlamesNoHost` |
| `vm start --at` with a mistyped place exited 3 if the VM ran, and advised a move there. | The place is now looked up first. | `TestACommandDoesNotClaimAChangeThatNoAgentHasConfirmed` |
| After 15 s without a leader, a refusal of `--deadline 10s` advised "raise --deadline to 2s". | The advice left out the time that had passed before the job was planned. It now includes that, and the refusal names it. | `TestTheDeadlineThatARefusalAdvisesAllowsForTheWaitForALeader` |
| By reading, a job whose record was over 2 MB was acknowledged, and not stored. | Such an order, of about 20,000 VMs, is refused. | `TestAnOrderIsRefusedUnlessItsRecordFits` |

**Cost.** The head of the event log has the new field `earlier`. A script may see events again that it has seen, which their ids show.

An independent review read each fix, and found nothing.
