# Bug 241: a task that takes over a copy forgets its VM's group

**Fixed.** The simulation found it, as a crash in an index of spread groups that had just been added.

A job's record has only each VM's name, size and policy. A new leader fills in the rest when the task's turn comes, or when it attaches to the task's move.
A task that took over another job's prepared copy passed through neither place. Its move then had no group, so it could have been paused together with
another VM of its spread group. It had no tenant either, so its notice named none.

A task now takes the VM's spec from the ledger when it takes over a copy. `TestATaskThatTakesOverACopyKnowsItsVMsGroup` covers that.
