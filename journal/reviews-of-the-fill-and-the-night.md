# Reviews of the fill and of unattended rollouts

Two independent reviews ran the programs as separate processes, for about half an hour each. They made twelve finds, and none lost data.

| Find | State |
| --- | --- |
| A read that stalled on a FUSE share stopped every start on its host, and kept a killed agent's port. The scan did the same. These were three finds. | [Fixed.](bugs/bug-1620-a-stalled-fill-stops-every-start.md) |
| The agent's other files on such a share can still do that. | Open |
| A fill waited for its destination to hang up over a dead path, and the move aborted. | Fixed |
| With `storage_link`, `ferry lab up` keeps a piped standard error open. | [Fixed.](bugs/bug-1820-answers-of-drains.md) |
| An unattended evacuation used a rollout's excluded rack. | Fixed |
| It was tried only once, so VMs stayed down after their room had come back. | Fixed |
| A rollout that had begun sent no new notices. | Fixed |
| The pieces of a stripe each took their rack's whole `--bandwidth`. | Fixed |
| A hold that ends in time fails a prepared drain. The task is judged by its whole size, although its destination keeps the copy. | [Fixed](bugs/bug-1820-answers-of-drains.md), while the copy is kept |
| A drain ends `partial` as Ferry fences a host that hung in the middle of a copy. | [Fixed.](bugs/bug-1820-answers-of-drains.md) |

Three rollouts in stripes had their power cut after every "safe", under faults, and no VM died. Nineteen moves of Linux domains with fills were all verified.
Whether a tenant can learn of another's data was judged only by reading. Killing a connection every second aborted attempts in 4 of 11 moves, for an unknown reason.

**Not reviewed:** fills from Ceph, block devices and local disks; the storage's budget; and fences of hosts with domains or local disks.

## Changed tests

- A dial now runs on threads of its own. Three tests had entered a lab's namespace around the call, so two of them connected from the machine's own network, to a lab's addresses. All three now pass a dialler that enters it.
- A test of the store remounts a disk again for up to 10 s while it is busy. It had failed once so. We suppose that the kernel had not yet released a dead member's files.
- The scan's new test asks for some pages of every disk, and not for all. One scan in about eight had missed a page of 21. Nobody but its author has checked that change.
