# Bug 543: VMs go to an excluded rack, or to a cordoned host

Fixed. Independent reviews of maintenance and of the record of clients found it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `drain r0h0` overtook `drain r0 --exclude r1`, and sent VMs to r1. | A drain inherited exclusions only from a maintenance of the same place. | It also inherits from any running drain of its hosts, and from a maintenance that holds them all. |
| `--exclude` on a repeated `--id` exited 0, and was ignored. | Repeats were compared by their places alone. | A repeat that adds a term is refused. |
| A VM arrived 12 s after its named destination was cordoned. | An order that named a place outranked any later hold. | A cordon ends such a move. |

**Cost.** A drain that overlaps a narrower one takes its exclusions for all its VMs.

**A later drain** of a named destination still lets the VM arrive, and then moves it on. That was kept, because it is the only course that carries out both accepted orders. The host is not called safe meanwhile: its hold seals it only once that move has ended (`recordHolds`).
An operator who wants the move ended can cancel it, or cordon the host. No independent review has judged this argument.

**Tests.** `TestADrainKeepsToTheExclusionsOfOneThatItOverlaps`, `TestARepeatedOrderMayOnlyLeaveTermsOut` and `TestACordonEndsAMoveToTheHostThatItNames`.
