# Restarting a VM that cannot move live

With `--if-stuck restart`, a drain shuts such a VM down, and boots it on another host.

## The problem

One VM in 1,200 that wrote too fast, or had a GPU, refused its rack's drain, and `--partial` left the rack unsafe. An independent review stopped such a VM by hand, and then could not start it anywhere.

## The design

A VM is stuck if it still has a blocker of the kind `policy` or `hypervisor` after its profile has been measured again, and after the order's overrides. Its task is then planned as a move of one page.
So room, spread, labels and exclusions hold with no code of their own.

| Who holds the room during the restart | Why not, or why |
| --- | --- |
| The task | The jobs book nothing for a stopped VM, and may give any task that has no open move another destination. A restart must also outlast a job that is cancelled, or reaches its deadline. |
| An open move in the ledger | Both hosts would take it for a live one, and a cut would leave the VM in doubt. |
| **The goal** | It is stored already. The inventory counts its destination as full, and each leader reserves that again before it answers any call. |

Only the last was built.

- **A new leader never presses the power button for a stored restart,** since the window may have closed. It waits out the grace, and the job tries again if the guest still runs.
- **The power is cut after the grace,** as by `ferry vm stop`. Otherwise a guest that ignores its button would hold the rack after all. A guest that is paused cannot shut down, and is never restarted.
- **The task ends as `skipped`, not `committed`.** A commit promises identical memory.
- A drain that only misses its deadline restarts nothing. No one VM is to blame for that.

## Tests

`TestADrainRestartsOnlyTheVMsThatCannotMoveAndMay` and `TestADomainsRestartKeepsItsRoomAndOutlivesItsLeader`.

The simulation found two faults in the first version. A VM went back to its own host as soon as its destination refused it, although others had room. And it gave up its reservation at the first failure,
so an agent that restarted just then could cost it its room.
