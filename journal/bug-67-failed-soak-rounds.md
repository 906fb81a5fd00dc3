# Bug 67: five rounds of the last soak failed

**State:** fixed for seed 28000. The other four are not explained.

**How it showed.** Five of the 166 rounds of [the release's soak](release-checks.md) failed, and the results put all five down to the judge. An independent review replayed three of them.

**Seed 28000 was the lab's fault.** The store lost a schedule that had moved 7 of its 8 VMs. The lab gave the order again under a new id, and Ferry rightly refused that. The lab recorded both orders as one step,
so the judge saw a refused step during which VMs moved.

**The fix.** Each order is a step of its own in the record. The judge holds the last to its answer, and all of them together to the step's window and deadline. The report still has one line for each step of the file.

**Seeds 18003, 25003, 26003 and 28007.** In each, a guest answered 1 to 3 s late under a `max_silence` of 500 ms, before any fault. That soak gave each lab four cores, and [the lab's guide](../docs/lab.md) asks for six.

**Cost.** A step in the record has a new field.

**Tests.** `TestAnOrderThatIsGivenAgainIsItsOwnStep` in `internal/lab/steps`, and `TestARefusalIsNotBlamedForTheMovesOfALostOrder` in `internal/lab/judge`.
