# Bug 67: five rounds of the last soak failed

**State:** fixed. All five were faults of the lab or its judge. Why four of the guests were late is not proved.

**How it showed.** Five of the 166 rounds of [the release's soak](../release-checks.md) failed, and the results put all five down to the judge. An independent review replayed three of them.

**Seed 28000 was the lab's fault.** The store lost a schedule that had moved 7 of its 8 VMs. The lab gave the order again under a new id, and Ferry rightly refused that. The lab recorded both orders as one step,
so the judge saw a refused step during which VMs moved.

**The fix.** Each order is a step of its own in the record. The judge holds the last to its answer, and all of them together to the step's window and deadline. The report still has one line for each step of the file.

**Seeds 18003, 25003, 26003 and 28007.** In each, a guest answered 1 to 3 s late under a `max_silence` of 500 ms, before any fault. That soak gave each lab four cores, and [the lab's guide](../../docs/lab.md) asks for six.
They were first replayed on four cores of a busy machine. 26003 passed. 18003 and 28007 failed, each with an emulated guest that lost requests outside any move too, and 25003 was not played to its end.
In 18003 and 25003 we read the kernel's counts: each guest's busiest thread spent about nine tenths of its time waiting for a core. That shows that starvation gives this look, and not that it was the cause in the release's soak.
On six cores of their own, all four then passed, once each, with 646 moves under 84 faults. That was on the code of the second round of fixes, so it does not tell the cores from the fixes.

Those four failed because a fault took the replies to requests that had been sent seconds before it. The judge went by when a request was sent, so it called them lost by the move.

**The fix** (`judge/backlog.go`). The judge now looks at the last request that the VM had answered. If that had waited longer than `max_silence`, and a fault struck within a second of its reply, the lost requests
behind it count as too slow in two cases: if an equal wait would have ended in the fault, or if the VM's counter proves that it carried them out, and its replies stopped only for the fault.
Nothing more is excused. The promise is still reported as broken, and only a run that is judged for safety alone passes, as the soak's rounds are. The soak's default is now one lab for six cores, and not for four.

An independent review found that the first case passed a real loss. One request was answered 1.5 s late, those behind it never reached the VM, and a cut followed. That case no longer holds if the same copy ran on, and
its counter shows that it never had the requests that were sent before the fault (`TestAFaultDoesNotExplainRequestsThatWereNeverInTheQueue`). If the copy died or paused in the fault, nothing can show what was in its queue.

This has been tested on made-up runs, and not on the records of those four rounds.

**Cost.** A step in the record has a new field.

**Tests.** `TestAnOrderThatIsGivenAgainIsItsOwnStep` in `internal/lab/steps`, and `TestARefusalIsNotBlamedForTheMovesOfALostOrder` in `internal/lab/judge`. There, `TestAFaultExplainsOnlyTheRepliesThatItTookFromAVMThatWasBehind` and
`TestOnlyItsCounterShowsThatAVMWasCatchingUpInAFault` also check that a loss beside the fault still fails the run.
