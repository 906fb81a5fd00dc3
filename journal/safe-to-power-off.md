# Safe to power off, among hosts that are away (bug 174)

The check remembers what each host has confirmed, and waits only for hosts that could send to a VM that has left the place.
A silent host is passed over once no other host finds a sign of its kernel.

**The problem.** Every endpoint had to confirm its routes in the same second. An independent review saw 0 of 8 checks pass among 4,000 hosts while one at a time
was away, and 5 of 5 drains exit 4 beside one dead host. The lab hid this, because its `power_off` declared dead hosts down.

## The argument

Powering a drained place off loses only the packets that it would have redirected. Those come from a host that has a VM of a departed VM's tenant, lacks the
new route, and can get a packet to the place. A host is no concern if one of the three is false (`controller/confirm`).

| The host | Why it is no concern |
| --- | --- |
| confirmed after the last departure | Routes never go back. The inventory numbers departures, by old host and tenant. A VM that moved before the controller loaded the ledger counts as having left every host. |
| has no VM of those tenants | It has nothing to send from. This counts only if the ledger is known to show all its VMs, and never for a third party. |
| answers the controller, and no reflector | The controller gives it its tenants' routes. |
| has been silent for 10 s, with no sign of its kernel in all that time | It is dead, or its packets do not arrive. |

For the last case, every host of the place and a few outside it open TCP connections to a closed port of the silent host, for 2 s. A refusal shows a live kernel.
The host stays a blocker if any prober hears it, if a host of the place redirects any packet meanwhile, or if a host of the place cannot probe: because its agent
is too old, or because no live host answers its probes, as behind a firewall.

| One-way cut | What decides |
| --- | --- |
| Nothing that the host sends arrives. | It is passed over, and loses nothing more. |
| The place's packets do not reach the host. | A prober outside the place hears it. |
| The host hears nobody, and still sends. | The place's count of redirected packets rises. |

A host that did not confirm is marked as behind, and gets its tenant's routes before a move's grant or a boot. A new leader finds those hosts again if any host is closed.

## Bug 208: one probe is not enough

At first only the agent had to be silent for 10 s, and the kernel for one probe. An independent test killed a host's agent, and drained a rack. The host was rightly a blocker.
It then cut that host's link for 4 s, and `ferry host check` exited 0, three seconds after it had said that the kernel answers. Once the rack was off, the host's client reached none of the four moved VMs.
A check is repeated until it passes, so it would have found any such flap.

The leader now has a few hosts probe, without a break, every silent host that may run a VM and is not declared down. A host is passed over only if those probes have all missed it for 10 s.
Probing only during checks was considered. It would add 10 s to every drain beside a host that died long ago.

## Limits

[Pushed routes](bugs/bug-275-a-link-returns-without-its-agent.md) later ended the first, and the firewall of the second.

- A host whose agent is dead, and whose link is down for over 10 s, is passed over. If only its link comes back, it forwards by old routes until its agent does too.
- A host that hears nobody, and sends nothing to a moved VM for those 2 s, looks dead. If it sends later, or its cut heals while its agent is dead, those packets are lost
  until it catches up. So it is if one host's own firewall drops TCP port 7408.
- A silent host inside the place still needs `ferry host down`, since cutting its power could end a VM that nobody can see. [Bug 277](bugs/bug-277-a-dead-host-in-the-rack.md) later excepted hosts that are known to be empty.

## Options that were only considered

- **Probing the agent's port.** A frozen agent's backlog fills, and its kernel then looks dead.
- **Probing from the place alone.** A one-way cut from the place would pass a host whose traffic works.
- **A timeout alone.** It would pass a host whose agent is dead and whose kernel forwards.

**A wrong guess.** A scenario that cut every rack and daemon from one host was meant to make it deaf. The lab's own prober host still reached it, and rightly kept it a blocker.
That test now drops the packets on the host itself.

**Tests.** `test/poweroff_test.go`, and `confirm.TestASilentHostIsPassedOverOnlyOnFullEvidence`. The check has not been run among 4,000 hosts.
