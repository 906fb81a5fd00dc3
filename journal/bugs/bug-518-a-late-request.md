# Bug 518: a command that has ended acts again

**Fixed.** An independent review of the whole cluster found it. A link failed as `ferry vm delete db` sent its call. The command repeated the call and exited 0, and `db` was created again. The first request then arrived, and destroyed the new VM.

**Cause.** A request had no id, age or expected state, and the kernel went on resending it after its socket was closed.

| Option | Result |
| --- | --- |
| Reset the old socket | Considered. It covers neither a proxy nor a frozen controller. |
| An id that a call's tries share | Chosen. A later try ends an earlier one, or gets its answer. Alone, it misses a command that was interrupted, and a change of leader. |
| The leader's term and clock in each request | Chosen too. A request for another term is turned away, and so is one that another change overtook by over 250 ms. |
| Answers in the ledger | Considered. It costs a write for each call. |

Package `once` does this for every call that changes anything. A new leader does not know the last one's answers, so a repeat across an election can still act twice before its command ends. For that reason a deletion also names each VM's MAC.

**Cost.** Two optional headers and one field. The leader keeps answers for two minutes. An older `ferry` command sends none of this, and is not protected.

**Tests.** `TestALateRequestUndoesNoLaterCommand`, `TestADeletionSparesANewVMOfTheSameName`, and those of package `once`.
