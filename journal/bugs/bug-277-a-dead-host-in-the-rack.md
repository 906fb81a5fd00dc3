# Bug 277: one dead host keeps its own rack unsafe

Fixed. A silent host inside the place is passed over if it is known to run no VM, and has been out of reach for 10 s. Any other silent host still blocks.

## The problem

An independent review crashed an empty host among 100 modelled ones, and drained its rack. The drain took 3 s. The rack was still unsafe 42 s after the crash, although the store had
never forgotten anything and the ledger had no VM there. The dead host was also asked to probe for a dead host of another rack, which therefore blocked too.
If one host in a hundred is dead, a third of all racks of forty have one.

## The argument

Passing over a host elsewhere risks some packets. Passing over one inside the place cuts its power, and no probe can tell a dead host from one that is only cut off.
So the answer must be right even if the host is alive. It is, if all of these hold (`inventory/empty.go`):

| Condition | What it rules out |
| --- | --- |
| The host's last report had no copy of a VM, no boot under way, no domain and no unsettled disk. | A stray copy that the ledger does not show. |
| That report said that the host has no libvirt. | A domain that `virsh` or autostart has started since. Only Ferry starts VMs there. |
| The ledger has given the host no running VM since that report was asked for, and has no open move to it. | A boot or a move, both of which are written to the ledger first. |
| The store has the incarnation of that report, or is known to have lost nothing. | A boot or a move that the store has forgotten. |
| The host is held. | Any later boot or move. |

Each leader saves the names of those hosts beside the list of hosts that have vouched, since a new leader has no reports. That list can be two seconds old, and the ledger shows any VM of those seconds.

The probes add nothing to this proof. They are kept because a host whose kernel answers has only lost its agent, and somebody may be at work on it. A host that is passed over no longer has to probe for others.

## Options

- **Trust the ledger and the probes alone.** A host that is cut off could run a domain that Ferry does not manage. Rejected.
- **Also pass over an empty host that has libvirt.** A reboot that breaks the host's network can autostart a domain, which may serve clients on another interface. Rejected. Such a host
  needs `ferry host down`, and a rollout's dry run names it. So does a host whose agent is of the last release.
- **Probe every silent, empty host.** Ten rebooting racks would cost each prober 6,400 sockets. A host that was closed before it fell silent is probed only once a check asks about it.

**Tests.** `TestADeadHostThatWasEmptyDoesNotKeepItsRackUnsafe`, `TestASilentHostThatMayRunAVMKeepsItsRackUnsafe` and `TestRolloutsOfFleetsOfManyShapes`.
