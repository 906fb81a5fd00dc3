# The move hook, and pinned vCPUs

A destination runs the operator's program before it starts a domain's QEMU, and tells it afterwards how the move ended. It then gives pinned vCPUs free cores.

## The problem

Most fleets of domains have a manager that attaches volumes, makes directories and records each domain's host. Ferry refused such a domain, because its destination lacked those things, or moved it behind the manager's back.
It also refused any domain whose CPUs another had on the destination. Hosts are filled from the same CPU upwards, so that was nearly every pinned domain. None of the options below was measured.

## Who runs the hook

| Option | Result |
| --- | --- |
| libvirt's own `migrate` hook | It can edit the live definition, but cannot answer a dry run, and nothing repeats its end after a crash. Its edits would come after Ferry's vetting. |
| The controller | It cannot attach a volume on a host. |
| The keeper | It dies with the host, and ends before an undo may begin. |
| **The agent** | Chosen. It edits the offer before the keeper gets it, so the edits are vetted by the code that vets any definition. |

The hook runs as root on text from another host. So it gets only definitions that have been vetted once already. The cost is that it cannot mend a definition that vetting refuses.

## Commit or undo

We first meant to note the outcome where the state machine learns it. But a power cut, an operator's recovery and a restore each end a move somewhere else.
So the agent writes one file before `prepare`, and later asks only **where the ledger has the domain now**. That one rule covers every ending. A host that returns after its domain was restarted elsewhere is told `undo`, and so writes no stale record.
For a domain that has been released, the host's own libvirt decides, once no marker is left.

A commit that is still owed keeps the domain from leaving. Otherwise a late "it is on B" could overwrite "it is on C". The source's call is `leave` and not a second `commit`, for the same reason.

An agent can die while `prepare` runs, and the next must not run `undo` beside it. A signal at the parent's death reaches no grandchild, and a lock that the hook inherits stays with any daemon that it starts.
So `flock` and `timeout` hold the lock and the limit, and outlast the agent.

**The dry run** may not attach anything, and would miss all that `prepare` provides. Skipping its checks on hosts with a hook would hide real obstacles. So `check` names what will be provided.

## What an independent review found

Both were in code that was never released, and the example's test now covers them.

- **A domain that was shut off could end up defined nowhere (366).** We ran its `prepare` after its local disks had changed hands, so a refusal came too late. It now runs before the source lets go, and the disks' labels decide between commit and undo.
- **A `leave` of 8 s made a good drain fail (367).** A call under way was reported like a copy that no drain can move. It is now a blocker of its own kind, for which the drain waits.

## Pinned vCPUs

The source sends the core and the NUMA node of each CPU. The destination keeps the numbers if they are free and have the same shape, and otherwise matches nodes and cores (`vm/libvirt/pinning`).
A test compares that with an exhaustive search on 2,000 small hosts.

| Two moves at once | Result |
| --- | --- |
| Choose freely, and refuse the later | A refusal rules the host out, although it has free cores. |
| Hold a lock until QEMU has started | A QEMU that takes huge pages starts for seconds, and the others would wait. |
| Record the CPUs in the ledger | libvirt is the truth, and `virsh vcpupin` changes it at any time. |
| **The agent reserves them in memory until libvirt lists the domain** | Chosen. The agent's death aborts those moves too. The dry run counts the reservations and its own plans. |

Whole free cores come first, so that two tenants share a core only when nothing else is left. That can fragment a host: a dry run and a drain that place domains in different orders may disagree about its last cores.
