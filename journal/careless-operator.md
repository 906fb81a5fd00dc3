# A careless operator

No answer about safety rests on a setting that an operator can drop, and no command guesses what the operator meant. The
runbook's cures are played as tests, on hosts that were installed as the guide says.

## The problem, and why no test saw it

At 24f3bf8, a person who followed the runbook on real hosts got four wrong answers. Each came from a path that the lab never takes.

| Wrong answer | Cause | Why the soaks and audits missed it |
| --- | --- | --- |
| "Safe to power off" while a VM ran. | Joining again dropped the host's rack and memory, and eight places read `Memory == 0` as "has no agent". | The lab passes settings as flags, and never joins. The installation guide joined again only a store member, which has no settings of its own. |
| A lab answered a real drain. | The lab's file came first, on purpose, so that a rehearsal could not reach production. | Only one direction of that mistake had been considered, and a test asserted it. |
| Removing a retired name cut off a new host. | Agents expelled the address of any removed name. | No two hosts of a lab ever share an address. |
| `vm create` of a lost VM booted nothing. | Create skipped every VM that had ever moved. | Lost VMs stay lost in a scenario. |

A rebooted gateway's port also showed `running` with no interface, for the first cause: a gateway declares no memory, so the
controller never polled it. The lab's own test of reconnecting put its client on a host that had memory.

## Decisions

**Whether a host has an agent is a fact of its own.** The one reason to test memory was the lab's thousands of simulated endpoints, which
have no agent to ask. They now say so in their records, and every other host is asked. The default is thereby the safe one: a host about
which nothing is known blocks a power-off. A host keeps its rack if it registers without one. If it holds VMs and has no rack at all, it
blocks every rack.

**Between two clusters, refuse.** Any order of preference is wrong for someone. Naming the cluster in every command was not thought
enough alone, because a script does not read it. The line goes to standard error, and is left out only where `2>&1` would put it among JSON.

**A fresh boot stays on the VM's host.** There were three ways to boot an in-doubt or lost VM.

| Option | Why not, or why |
| --- | --- |
| Delete the record, and create it again. | A crash between the two loses the VM's addresses and policy. |
| Give the record to any host with room. | If the destination came back and said that it had never run the VM, the source would resume its copy beside the new one. |
| Swap the record, and keep its host. | Chosen. One agent sees both copies, and has room for only one. The swap fails if the destination has settled meanwhile. |

The new record names no move. Marking the move aborted, as a resume does, would have told the source to resume the very memory that
was being discarded. The cost of staying on the host is that a lost VM on a cordoned or dead host must still be deleted and created again.

For a VM with a disk, `ferry recover` now refuses to choose. Booting by default would be safe for the disk, but would discard memory
that an operator may know to be good, and neither choice can be undone.

## What following the runbook found afterwards

Nearly every cure was then typed literally on a cluster of three control machines, two hosts and a gateway. That found more.

- **The new fresh boot left a VM unreachable after a restore.** The backup had the VM at sequence 1. The boot used 1,003, and the
  endpoints held 2,008. The jump of 1,000 is enough only for a running copy, which knows its own sequence. An audit now follows such a boot.
- **With no reflector running, `ferry host check` advised declaring every host down.** It now says to start a reflector.
- **Joining again with another address cut off the host's VMs** until `ferry audit` was run. Join now says so.
- **A host whose agent was only stopped, once declared down, was "safe to power off" with its VM running.** That is what declaring
  it down means, so the answer stands. `ferry host down` now warns if the host has VMs.

By reading, three more: an interface deleted without a reboot was never noticed, a source whose VM was booted afresh would have reported its
move as committed, and nothing warned a person that their own certificate was about to expire.

Not tried: a certificate that has really expired (a revoked one took its place), a full disk, and a failed memory check.

## Tests that were wrong at first

- One looked for the VM name `db` in a listing, and found it in a random MAC address.
- One loaded 10,000 records into a new etcd. With six race-detector processes on two cores, that passed etcd's time limit for a request
  in 9 of 12 runs. It now writes 50 records at a time.
