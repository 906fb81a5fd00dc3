# Jobs are goals

**The problem.** A drain lasts twenty minutes, and in that time moves abort, hosts die, other jobs want the same VMs, and
the controller itself is replaced. A stored list of steps would need a repair for each of these.

**What we did.** The ledger holds only the order and the VMs that it concerned. Ten times a second, and at every event,
the runner compares each goal ("off this rack") with the ledger and asks the planner about the difference. Bookings are
not stored at all: they are worked out from the tasks each time, so none can leak. A new leader does what the old one
did at every turn, and attaches to whatever move the ledger shows as open. One that no job wants is called back, which
is also all the defence that a deposed leader's late order needs.

On a busy machine, a drain of 3.8 s took 4.8 s with both controllers killed for a second, 4.7 s with the leader frozen,
and 6 to 10 s with the store wiped (`TestADrainIsCarriedThroughFaults`).

**Readings of the format that we had to choose.**

- A `move` of several VMs is refused whole, as a drain is. A VM that is there already counts as moved.
- A `move` retries 8 times, and waits 10 s for a host that does not answer. A drain goes on until its deadline, except
  for a VM that is lost or in doubt, which waiting cannot help. A drain that has begun never ends `aborted`: it is `partial`.
- A drain gives way to a `move` of the same VM, which does its work for it. Moves of one VM take turns.
- A cordon does not undo an earlier order that named the place. The VM arrives, and the drain takes it further.
- A move may count on room that another is leaving. Moves are placed in waves and wait only for earlier waves, so no
  two wait for each other. Ferry does not move a VM that nobody asked about to make room.

**What went wrong.** The first whole drain said "drained" with every VM still running. A host's last answer was from
while its VMs were booting, so they looked lost, and a lost VM is nobody's to move. An answer now counts only if it
was asked for after the VM's record last changed and its boot had ended.

**Known limit.** A deadline is stored as a time of day. If the controllers' clocks are minutes apart, a job that changes
leader gains or loses those minutes.
