# Labels, and one way to choose a host

Hosts have labels, and a VM's policy can require them. Creates and starts now ask the planner which hosts will do.

## The problem

An independent review, made as an operator, found no way to keep licensed or dedicated VMs on their own hosts. There were also two choosers: `plan` for moves, and `site` for boots.
Each had its own test of room, vCPUs and spread, and they had drifted apart. A boot obeyed only the VM's own spread, while a move obeyed the strictest of its group.

## Where labels are stored

| Option | Why not, or why |
| --- | --- |
| In the agent's configuration | A host could then claim any label, and draw those VMs to itself. |
| In the host's record | The store could refuse each arrival. But agents write that record. One of the last release would drop the labels, or be refused and never register. After a wipe, a host registers anew without them. |
| **In one document, with a serial** | No agent sees it. Each controller keeps it on its disk, and puts it back if the ledger's serial is lower. It is limited to 2 MB, which is 110 bytes for each of 16,000 hosts. |

Only the last was built. If the store and every controller's disk are lost together, the labels are lost too. VMs that require them are then refused, and not misplaced.

## A change in mid-move

The jobs review a move until its pause, so a lost label cancels it as a cordon does. A move that is past its pause cannot be cancelled. `ferry host label` and `ferry vm policy` therefore return only
once every move that they forbid has ended, and then name the VMs that are on the wrong host. Boots choose their host under the lock that a change of labels takes.

## One chooser

`plan.Site` treats a boot as a move that has no source. It shares the tests of a host and the words of a refusal with moves, and package `site` (173 lines) is gone.
Only the ranking is its own: a move minimises the time on its links, which a boot does not use.

## Tests

`cli.TestNoCommandPutsAVMOnAHostThatLacksItsLabel`, `TestEveryMoveKeepsToTheLabelsThatItsVMRequires`, and the simulation's rule `labels`.
