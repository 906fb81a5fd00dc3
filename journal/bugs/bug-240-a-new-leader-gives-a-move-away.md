# Bug 240: a new leader gives a move to another job

**Fixed.** The simulation found it with a fresh seed: a drain said that a VM's move was aborted, and the move then handed the VM over.

Two drains wanted the same VM. The first had begun its move, and the second had the nearer deadline. The leader died, and the next one gave each open move to the job
with the best claim on its VM, which was the second. The first drain's task then had no attempt, so at its deadline it was given up like any task that has never started.

A move's notice names its job, and a new leader already reads the notices. It now leaves each move with that job, unless the job has no use for it.
The first drain thus ends the move itself, or calls its outcome unknown. `TestANewLeaderLeavesAMoveWithTheJobThatOrderedIt` covers it.

We also considered calling a task unknown whenever another job is moving its VM. That would have made many true answers vague, to cover one false one.
