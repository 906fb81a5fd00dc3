# Bug 275: a host that was passed over comes back without its agent

Open. "Safe to power off" passes over a host that has been silent and out of reach for 10 s, and counts on its agent to catch up. If only the link returns, the kernel forwards by its old routes.

## The problem

An independent review killed a host's agent, cut its link, and drained another host. `ferry host check` exited 0 and named the silent host. The drained host was powered off, and the link repaired.
A client on the silent host then could not reach the VM that had moved, until the agent was started. Had the drained host stayed on, it would have redirected those packets.

`TestAHostThatWasPassedOverCatchesUpWhenOnlyItsLinkReturns` shows it.

## Options, all only considered

| Option | What it costs |
| --- | --- |
| Never pass over a silent host | One dead host blocks every rack again ([bug 174](safe-to-power-off.md)). |
| The forwarder takes a newer route from a packet | The kernel would have to check who may send that route. |
| The forwarder sends through another host once its agent has not renewed a lease | That host may be off too, and a dead agent would change the path of all traffic. |
