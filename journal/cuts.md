# Drains through cuts that never heal

**Decision.** A host that is cut off from the store reaches it through a controller, or through the source of its move, with its TLS session
unbroken. A leading controller that cannot reach some hosts yields to a standby that is strictly better off.

**The problem.** [A sweep of lasting faults](fault-testing.md) found two ways in which a drain ended `partial` although its hosts could have finished it:
a destination cut off from the store, and a source cut off from the leading controller. We wrote 21 stories of lasting cuts
(`TestADrainFinishesThoughACutNeverEnds`), each a drain of eight VMs and then a power-off. At e19cbbe, with a deadline of 40 s, 13 of them failed. They showed three more ways: a
*source* cut off from the store opens no move, a leader cut off from the destinations starts none, and a leader cut off from the reflectors drains the
rack but can never say that it is safe to power off.

## A host that cannot reach the store

We built only the last of these.

| Option | What it leaves |
| --- | --- |
| Avoid that destination: it checks the store just before the pause. | The cut can come a moment later. A source cannot be avoided, and nor can the only rack with room. |
| The source settles the move, on the destination's word. | The store must accept a new kind of write, from a host that cannot prove what it was told. A word that arrives late could settle a VM onto a host that has since lost power. It does nothing for a source that is cut off. |
| The controller writes for the host. | The controller may write anything, so it would have to repeat the store's rules, and the agent would have two ways to reach the ledger. |
| **Relay the host's connection.** | One more path through the network, and nothing else. |

With a relay, the store sees the host's own certificate, and applies the same rules. The handover already assumes that any write may be
lost or land late, and [its exploration](handover.md) covers that. So the state machines, the exploration and the store are all unchanged.

The danger is a herd. When a member of the store dies, 4,000 hosts fail to reach it, and none of them should then turn to a controller. So a host
tries no relay while it reaches any member. After that it tries only a node that has called it since, and only once for each call and member.
A controller that loses the store stops calling within its lease. We tested these rules as a table, and have not measured them at 4,000 hosts.

The source serves as a relay too, because a destination may lose the controllers along with the store. The source keeps asking what became of
the VM, and each question counts as a call.

## A leader that cannot reach its hosts

| Option | What it leaves |
| --- | --- |
| Resign whenever a needed host is silent. | If the host is dead, the lead changes hands for ever. |
| The standby polls every host all the time. | Twice the polling and the connections, for a rare case. |
| The leader calls hosts through the standby. | No election, but every call and stream needs a second path, and the two controllers must reach each other. |
| **The leader asks the standby, and yields if that one is better off.** | A pause of the jobs, as at any change of leader. |

Again we built only the last. The question and the answer go through the ledger, which any leader must reach. The standby calls only the hosts in the
question, so a dead host costs it one call. If one of them answers, it calls the whole fleet. Three rules keep the lead from flapping:

1. The standby must lack fewer of the hosts that jobs need, or as many of those and fewer in all. A tie changes nothing, so on a steady network no change can be undone.
2. A host counts against the leader only if it fails the leader again after the standby has reached it. A host that has just restarted does not.
3. A controller that has yielded does not offer to lead for 10 s, and twice as long each time. That bounds a fault that follows the leader, such as overload.

The leader writes its successor's name into the office, which fences its own writes and spares the successor the lease.

## What it costs

These are single runs on a busy machine. The same drain takes 6.0 s without a cut.

| The lasting cut, both ways or one | Drain |
| --- | --- |
| A host from one reflector, or the leader from the store | 6.0 to 6.1 s |
| One source or one destination from the store, in mid-move | 6.0 to 8.5 s |
| A destination from the store and from both controllers | 8.9 s |
| The leader from a source, a destination or a whole rack | 7.7 to 10.2 s |
| A source from a destination | 11.9 s |
| A whole rack from the store, from the start | 12.0 to 12.4 s in six runs |

Most of a relay's delay is in noticing: a connection is given up after 5 s without an answer, and a new one after 2 s.

**The last row first took 23 to 27 s.** The relay was in use after 6.5 s, but by then the controller had taken the stalled moves for slow links. It held the
drain to 0.5 MB/s a host until those marks expired. We guessed that the moves had been measured at zero, and made such a measurement mark no
host. That alone changed little: the moves were being judged in their first moments of copying, by the seconds that they had spent waiting. A move's
path is now measured only from when it is staged.

## Left as it is

- A host that reaches one member of the store, while that member is cut off from the others, tries no relay.
- A host that no controller can reach is not drained, even if another host could pass the orders on.
- The comparison ignores the operator. A leader may yield to a controller that the operator's own machine cannot reach.
- Only the whole fleet's count speaks for destinations. A standby that reaches the only rack with room does not take over if it lacks as many other hosts.
