# Jobs are goals

**Decision.** The controller stores only what the operator asked for, such as "empty this rack", and no list of steps. At
every turn it compares that goal with the ledger and plans afresh, so recovering from a failure is the same code as normal
work.

**The problem.** A drain lasts twenty minutes, and in that time moves abort, hosts die, other jobs want the same VMs, and
the controller itself is replaced. A stored list of steps would need a repair for each of these.

**What we did.** The ledger holds only the operator's order and the VMs that it concerns. Ten times a second, and at every event,
the job runner compares each goal with the ledger, and asks the planner how to close the gap. Reservations of memory and links are
not stored at all. The runner derives them from its tasks each time, so none can leak.

A new leader does what the old one did at every turn, and attaches to any move that the ledger shows as open. It cancels a
move that no job wants. That is also the only defence needed against a late order from a deposed leader.

On a busy machine, a drain of 3.8 s took 4.8 s with both controllers killed for a second, 4.7 s with the leader frozen,
and 6 to 10 s with the store wiped (`TestADrainIsCarriedThroughFaults`).

**Where [the scenario format](../docs/scenarios.md) left us a choice.**

- A `move` of several VMs is refused whole, as a drain is. A VM that is already at its destination counts as moved.
- A `move` retries 8 times, and waits 10 s for a host that does not answer. A drain goes on until its deadline, except
  for a VM that is lost or in doubt, which waiting cannot help. A drain that has begun never ends `aborted`: it is `partial`.
- A drain gives way to a `move` of the same VM, since that move does the drain's work. Moves of one VM take turns.
- A drain or a cordon [ends an earlier move](bugs/bug-543-exclusions-and-cordons.md) that named its host as the destination.
- A move may count on memory that another move is about to free. Moves are placed in waves and wait only for earlier waves, so no
  two wait for each other. Ferry does not move a VM that nobody asked about to make room.

**What went wrong.** The first whole drain said "drained" with every VM still running. A host's last report dated from while
its VMs were booting, so they looked lost, and a drain does not try to move a lost VM. A report now counts only if the
controller asked for it after the VM's record last changed and after its boot had ended.

**Known limit.** A deadline is stored as a time of day. If the controllers' clocks are minutes apart, a job that changes
leader gains or loses those minutes. (That was [largely fixed later](separate-machines.md#real-power-cuts).)
