# Bug 275: a host that was passed over comes back without its agent

Open, and stated under [promise 5](../docs/promises.md#5-packets-are-redirected-not-dropped). "Safe to power off" passes over a host that has been silent and out of reach for 10 s, and counts on its agent to catch up. If only the link returns, the kernel forwards by its old routes.

## The problem

An independent review killed a host's agent, cut its link, and drained another host. `ferry host check` exited 0 and named the silent host. The drained host was powered off, and the link repaired.
A client on the silent host then could not reach the VM that had moved, until the agent was started. Had the drained host stayed on, it would have redirected those packets.

`TestAHostThatWasPassedOverCatchesUpWhenOnlyItsLinkReturns` shows it. `TestAHostThatWasPassedOverIsNamedAndCatchesUpWithItsAgent` checks the bounds of the loss: the host is named, the check fails again once its link is back, and its agent repairs its routes.

## Why no check can close it

Take two runs. In the first, host H loses power for good. In the second, H's agent dies and its link is cut at the same instant, and the link returns just after the rack is powered off.
Until that power-off, H sends and answers nothing in either run, so every other node sees the same events, and the check gives the same answer in both.
"Not safe" blocks the first run for ever, and one host in a hundred is like that. "Safe" loses packets in the second.

So a cure has to act after the link returns. The old host is off then, and H's table has no other address for the VM. Either something on H that outlives its agent takes authenticated routes, or the underlay
sends the old host's packets elsewhere. Those are the options below. The third would work, so this is a limit of Ferry's design, and not of every design.

## Options, all only considered

| Option | What it costs |
| --- | --- |
| Never pass over a silent host | One dead host blocks every rack again ([bug 174](safe-to-power-off.md)). |
| The VM's new host pushes its route to the silent host's forwarder, in a packet | VXLAN is not authenticated, so any host could take over any VM's traffic. Today the reflectors check each route against the ledger. |
| The controller pushes such packets, each with a MAC under a key of the silent host | This would work, and the mobility sequence would defeat replays. It needs a MAC in eBPF, a key for each host that a new leader has and no other host can read, and a kernel table that the agent no longer owns. We estimate 400 lines, in the part of Ferry that faces untrusted packets. |
| The forwarder sends through another host once its agent has not renewed a lease | That host may be off too. A dead agent excuses no loss today, and would then make its VMs' traffic depend on a second host. |
| The forwarder sends each frame both ways after such a lease | Tenants would get every frame twice while an agent is dead. |
| A keeper takes routes while its agent is dead | Each VM would need the host's certificate and a BGP session, and an external server has no keeper. |
| Another host takes over the address of the one that is powered off | Ferry does not control the underlay's routes. |

## Why it stays open

It takes two faults at once on one host, and the agent must then stay dead. systemd restarts an agent 200 ms after any exit, without limit, so an operator must have stopped it, or it must fail at every start. The check names each host that it passes over, and the loss ends when that host's agent starts.
