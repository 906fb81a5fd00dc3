# One stored goal for every boot and stop

Creating, starting, stopping, rebooting, recovering by a boot and reassigning a VM are each a `lifecycle.Goal`. One pure function gives the next step, and one driver stores the goal and takes the steps.

## The problem

An independent review of the design found three workflows that each outlived a leader in their own way, and a `Controller` with 241 methods. Six paths led to a boot, each with its own choice of guards.
Bugs 113 and 141 were each a guard that one path lacked.

Only a reboot was stored. A create whose first host could not run the VM marks the record as stopped before it tries the next host. If the caller and the leader both went away then, the VM stayed stopped.
A start of a lost VM had the same gap.

## The design

| Command | Ends the running copy | Leaves a copy running | Place |
| --- | --- | --- | --- |
| stop | yes | no | |
| start, create, `recover --boot` | no | yes | any |
| reboot | yes | yes | any |
| reassignment | no | no | a host |

`lifecycle.Next` looks only at the goal and at what is true now. The only progress that is stored is that the old copy has ended, without which a new leader could not tell the new copy from the old.
The goal is stored after the guards have passed, so a refusal writes nothing. Goals that come together share a write.

- **Commands on one VM are not queued.** A stop must be able to call off a reboot whose guest hangs, and a delete must not wait for a boot on stalled storage. The swaps of the VM's record put them in order, as before.
- **`--fenced` is not stored.** It is the operator's word about one moment, and the next leader may come hours later.
- **A reassignment is not stored,** since the job that asks for it is.
- **A deletion is not a goal.** What must outlast it is stored in the write that removes the record ([bug 228](bugs/bug-228-a-deletion-is-cut-short.md)). It only calls goals off.

## Where the goal is stored

| Option | Why not, or why |
| --- | --- |
| In the VM's record | Agents of the last release refuse a record with a field that they do not know. |
| Under a new key, with a migration of `rebooting/` | While a fleet is upgraded, an old leader would neither finish a reboot nor remove a goal. A new leader could then find a start that is days old, and boot a VM that has been stopped since. |
| **Under `rebooting/`, in a superset of the old form** | An old leader finishes the reboots. It deletes every other goal, because those lack the field `mac`. The migration is `lifecycle.Decode`. |

Only the last was built.

## Wrong guesses

- A stop that a new leader had resumed called off a start that came after it. `TestAStartComesAfterAStopThatAnEarlierLeaderHasLeft` found that. A resumed stop now calls off nothing.
- The review expected to save about 500 lines. Nothing was saved. The repeated guards went, but stored creates, starts and stops are new work, and each service has its own imports and constructor.

## The services

`Controller` now stands for election and checks callers. Each term makes its own services, one package for each job, under `internal/controller`.
Fencing a call's writes, and bringing the inventory up to date for it, are done once, in an interceptor.

## Cost

A create, a start and a stop each make two more writes to the ledger.

## Tests

`lifecycle.TestAChangeOfLeaderAfterAnyStepChangesNoOutcome`, and those in `cli/goals_test.go`. The older tests of these commands pass unchanged.
