# How VMs outlive their agent

Each keeper runs in a systemd scope of its own, so nothing that is done to the agent's unit reaches a VM. A restarted agent serves
beside a keeper that is stuck, and keeps that copy's room without saying anything about it.

## The agent's cgroup

**The problem.** Keepers were the agent's children and stayed in its unit. `KillMode=process` covers `systemctl stop` and `restart`, but
`systemctl kill ferry-agent` signals the whole cgroup. On Debian 12 with real systemd, that command left a VM `lost` (24f3bf8). No test saw it,
because the installation test replaces `systemctl` with a script that knew only what its author knew.

| Option | |
| --- | --- |
| `Delegate=yes`, with a child cgroup for each VM | Not built. `systemctl kill`, `cgroup.kill` and a memory limit all reach the children too. |
| A service for each VM, started by systemd | Not built. The keeper's TAP and socket would have to be passed through systemd, and the lab would take another path. |
| Make cgroups by hand at the top of the tree | Not built. systemd owns that tree, and somebody must remove them again. |
| **A transient scope in `machine.slice`**, as libvirt makes | Chosen. The keeper is moved before it gets its order, so its hypervisor and memory are born there. |

If systemd refuses, the launch fails, which in a move is before any page is sent. Without systemd, a keeper joins the cgroup of process 1. That lasts
as long as the machine does, and needs no clearing up. In a lab or a container the agent is in that cgroup already, so nothing moves. The
lab must never ask systemd, even where it can reach the socket: its process numbers would mean other processes there.

On Debian 12 hosts, three VMs kept their process numbers through each of these: `systemctl kill`, the same with `-s KILL`, `restart`, `stop`,
a write to `cgroup.kill`, an OOM kill of the whole unit, and `daemon-reexec`. After a move of 64 MiB, the destination's scope was charged 64 MiB of
shared memory and its agent none, and the source's scope had gone. An agent also moves the keepers of an older version when it adopts them.

**Not measured.** Where the `cpu` controller is enabled, the agent's niceness no longer counts against VMs: `system.slice` and `machine.slice` then
have equal weights. Real-time priority still worked there. A host with neither systemd nor cgroups of version 2 gets no protection.

## A keeper that is stuck

**The problem.** An agent served only when every keeper had answered, because "I hold no such copy" must be true. So one stopped keeper took its
whole host out of service. A timeout alone would be worse. A destination that denies a committed copy lets `ferry recover` resume the source with no
fencing, and the VM then runs twice. `TestADestinationNeverDeniesTheCopyOfAStuckKeeper` fails in just that way when its guard is taken out.

The agent needs the VM's name and size from somewhere other than the keeper. The ledger will not do, since it may have been restored, and does not
list every staged copy. So the spec is written beside the socket before the keeper exists. The gate and the label are not, since a file could not change
together with the gate. A keeper whose spec is missing, because an older agent launched it, is still waited for, once.

The first plan was that such a host would not vouch for the ledger. But a controller that starts afterwards treats such a host as silent, and
would move none of its VMs. So the agent vouches if the ledger's record of the VM is from the store's present incarnation.

| Other calls that a stuck keeper could hang | Now |
| --- | --- |
| The pause. The move held its share of the path until the keeper woke. | A move asks its keeper before it begins. A pause, a throttle and a question give up after 5 s. A late pause is harmless, since no release follows it. |
| A profile of all the host's VMs waited for one whose claim was stuck. | It waits 3 s for each VM, and then uses the last profile. |
| `ferry vm delete` hung, and the VM ended whenever its keeper woke. | It fails, and says why. |
| Any error in one adoption ended the agent. | That copy is tried again, and the others are served. |

On the Debian hosts, a Linux guest's keeper was stopped and its agent killed. The new agent served the other fourteen VMs, listed the guest as `unknown`, and
refused to delete it. A drain moved the rest and ended `partial`. After `kill -CONT`, the guest was adopted and drained.

**Left as it is.** A QEMU guest's frames pass through its keeper, so the guest has no network while its keeper is stuck. Release, resume, relabel, destroy and the device state still wait for ever, because their outcome must be known. So a keeper that
sticks inside a pause, which lasts milliseconds, leaves its VM paused until it wakes, and that move keeps its share of the path.
