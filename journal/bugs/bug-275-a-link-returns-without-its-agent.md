# Bug 275: a host that was passed over comes back without its agent

Fixed. "Safe to power off" passed over a host that had been silent and out of reach for 10 s, and counted on its agent to catch up. If only the link returned, the kernel forwarded by its old routes.

## The problem

An independent review killed a host's agent, cut its link, and drained another host. `ferry host check` exited 0 and named the silent host. The drained host was powered off, and the link repaired.
A client on the silent host then could not reach the VM that had moved, until the agent was started. Had the drained host stayed on, it would have redirected those packets.

## Why no check can close it

Take two runs. In the first, host H loses power for good. In the second, H's agent dies and its link is cut at the same instant, and the link returns just after the rack is powered off.
Until that power-off, H sends and answers nothing in either run, so every other node sees the same events, and the check gives the same answer in both.
"Not safe" blocks the first run for ever, and one host in a hundred is like that. "Safe" loses packets in the second.

So a cure has to act after the link returns. The old host is off then, and H's table has no other address for the VM. Either something on H that outlives its agent takes authenticated routes, or the underlay
sends the old host's packets elsewhere. The bug stayed open for a release, because it takes two faults on one host and the cure seemed large.

## Options

| Option | What it costs |
| --- | --- |
| Never pass over a silent host | One dead host blocks every rack again ([bug 174](../safe-to-power-off.md)). |
| The VM's new host pushes its route to the silent host's forwarder, in a packet | VXLAN is not authenticated, so any host could take over any VM's traffic. Today the reflectors check each route against the ledger. |
| The controller pushes such packets, each with a MAC under a key of the silent host | The mobility sequence defeats replays. It needs a MAC in eBPF, a key for each host that a new leader has and no other host can read, and a kernel table that the agent no longer owns. Part of it faces untrusted packets. |
| The forwarder sends through another host once its agent has not renewed a lease | That host may be off too. A dead agent excuses no loss today, and would then make its VMs' traffic depend on a second host. |
| The forwarder sends each frame both ways after such a lease | Tenants would get every frame twice while an agent is dead. |
| A keeper takes routes while its agent is dead | Each VM would need the host's certificate and a BGP session, and an external server has no keeper. |
| Another host takes over the address of the one that is powered off | Ferry does not control the underlay's routes. |

## The fix

We built the third option, with two changes.

- **Other hosts carry the routes, through the tunnel.** A firewall may keep the controller from a host's VXLAN port, but not the hosts that its tenants talk to. The carriers take turns.
- **Pushed routes have their own table,** and count only while the agent's route is older. A program that wrote to the agent's table could race with it, and make a route go back.

Each route has a SipHash-2-4 tag. The key is derived from the authority and the host's name, and each poll gives it to the host. The ledger lists the hosts that have theirs, for the next leader.
A host is passed over only if it is on that list, the ledger has the routes, and a carrier has just taken them. Otherwise the check names the host and the cure, and `drain` exits 4.

The first try left four bytes of padding out of the encoding, so the kernel took every route for a forgery.
The second chose carriers as it chose probers, one in each of a few racks. In mid-upgrade all of those could be old agents, so only agents that take pushes carry them now.

## What it cost

- A frame that goes by a route also looks into a table that is usually empty. That was not measured.
- A dead host that may have VMs of a moved VM's tenant needs `ferry host down` if it is not on the list: it died under the last release, or before a rotation of the authority.

## What is left

The routes arrive within a round of 100 ms after the link returns, and later if no controller leads, or if a tenant has tens of thousands of moved VMs. Packets are lost until then.
A host that hears nobody cannot be told anything. It keeps a place unsafe while it sends there, and it could get no reply anyway.

**Tests.** `TestAHostThatWasPassedOverCatchesUpWhenOnlyItsLinkReturns`, which was marked to fail before, `TestASilentHostThatIsNotKnownToTakeRoutesKeepsAPlaceUnsafe` and `TestOnlyANewerRouteUnderTheHostsKeyIsTakenWithoutTheAgent`.
By hand, we upgraded the controllers and some hosts of a lab of 8d6a4501. A silent host with the old agent gave exit 4 and its name. One with the new agent was passed over, and its client reached the moved VM.
