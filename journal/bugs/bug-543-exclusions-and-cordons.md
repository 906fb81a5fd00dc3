# Bug 543: VMs go to an excluded rack, or to a cordoned host

Fixed. Independent reviews of maintenance and of the record of clients found it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `drain r0h0` overtook `drain r0 --exclude r1`, and sent VMs to r1. | A drain inherited exclusions only from a maintenance of the same place. | It also inherits from any running drain of its hosts, and from a maintenance that holds them all. |
| `--exclude` on a repeated `--id` exited 0, and was ignored. | Repeats were compared by their places alone. | A repeat that adds a term is refused. |
| A VM arrived 12 s after its named destination was cordoned. | An order that named a place outranked any later hold. | A cordon ends such a move. |

**Cost.** A drain that overlaps a narrower one takes its exclusions for all its VMs.

**A later drain** of a named destination at first let the VM arrive, and then moved it on, because that carries out both orders. An independent review counted it as a wrong action:
the host may be failing, and the VM is paused twice. A drain now ends such a move, as a cordon does. That removed the hold which did not seal its host yet (`TestADrainEndsAMoveToTheHostThatItNames`).

**Tests.** `TestADrainKeepsToTheExclusionsOfOneThatItOverlaps`, `TestARepeatedOrderMayOnlyLeaveTermsOut` and `TestACordonEndsAMoveToTheHostThatItNames`.
