# Fencing with no operator

A drain or a rollout fences and evacuates a dead host that holds it up. A host that is off already is only declared so, and one that has power is switched off only on evidence that nobody can reach its VMs.

## The problem

An independent review of failures found that a host which died at night kept its rack out of the rollout, and its VMs down, until morning.
After a power cut of the control plane, a destination rack that stayed dead left 4 and 5 of 8 VMs on their source, in two runs of two.

## What counts as dead

The existing check, `FindLiveKernel`, fails only if somebody hears the host. That is right beside an operator's word. Alone it would pass for a controller that is cut off from everybody, since no prober answers.
`confirm.Examine` therefore asks for witnesses who can show that their probes work.

| The host | Looks like | What keeps its power on |
| --- | --- | --- |
| has lost its agent, or its way to the controllers | a silent agent | Its kernel answers a neighbour. |
| has a firewall that drops every probe, and not its VMs' packets | a dead host | It still answers a neighbour's ping, or its ARP. With TCP alone, a lab switched off a host whose firewall dropped only that. A switch that answers ARP in its place keeps a dead host on, which is the safe mistake. |
| is in a rack whose uplink is cut | a dead rack | No neighbour can testify. Only the status `off` tells the two apart, so a rack is never switched off. |
| is cut off with some others, which its VMs serve | several dead hosts | Another host that has power fell silent within 30 s of it. To a new leader, all silent hosts fell silent together. |
| is fine, and the controller is cut off | a dead fleet | More than half of the hosts must answer. |
| has a link that flaps | a dead host, at most instants | Every probe for a minute must have missed it. |
| is empty, and its firmware is being written | a dead host | Both the ledger and its last answer must have a running VM there, and no maintenance may call it safe. |
| has lost its main link, and may have domains or external VMs on another | a dead host | Ferry cannot probe the operator's own networks, so it switches such a host off only with `--fence-one-link`, the operator's word that there is no other link. |

All of these options were only considered.

| Option | Why not |
| --- | --- |
| Fence any host that is silent for a minute, as high-availability managers do | The order was for hosts that hold up a maintenance. The rule could serve that too. |
| Never cut power, and act only on the status `off` | It is the safest, and leaves out the commonest death, a hung kernel. |
| Count a companion only if it shares a tenant | An island may hold a gateway or a client that the ledger does not show. |
| Take one outsider's word where a rack has a single host | That host cannot be told from a rack that is cut off. |

A later test found five ways in which something unknown or skipped counted as proof: bugs [2170](bugs/bug-2170-a-local-router.md) to [2174](bugs/bug-2174-an-old-agents-probe.md).
Removing the cut altogether was weighed again then. It was kept because each condition could be given positive proof, at the price that hosts with domains need `--fence-one-link`.

What remains: a firewall that drops pings too still passes for death where hosts are routed, and share no subnet. So does one with an unmanaged guest that has started since its last answer, and uses another link.
Counting the tunnel packets of each sender in the forwarder would close the first.

## The number

Each fence is written to the ledger, and to the leader's disk, before the fence agent is told anything. The list has a serial, as the hosts' labels do, so a restore does not take it back either.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Whose number is it? | The controller's, for the whole fleet. | One for each order would let forty drains, or one that cron repeats, fence forty times as many. |
| When does a fence stop counting? | After a day, and not before its order has ended. | When the host is back: a host that boots by itself would refill a rollout's allowance. |
| Does a host count that is off already? | Yes, against a stated number. The default allows three cuts, and a rack's worth of such hosts besides. | A default of three in all would not survive a dead rack. Not counting them would make the stated number untrue. |

## A dead rack after a power cut

Those VMs wait because they were planned for a host that has not reported, which [guards against a lying source](recovery.md#the-heralds-wait). Letting them move on their source's word would have needed no fence at all.
It was dropped, since that is the very case of [bug 34](bugs/bug-34-unproven-moves.md). Such a host holds the drain up, and is fenced like any other. Without an agent, the advice now names the whole rack, so one command is left.

## What the simulation found

Seven of seven runs in which a drain's host was off ended `partial`: [bug 1700](bugs/bug-1700-down-before-fenced.md). It had been open to operators too.
A lab then found what the simulation, whose hosts all had VMs, had not: a dead destination that was known to be empty was taken to hold nothing up, although VMs waited for its report.
An independent review found that the evacuation ignored the order's exclusions. It now obeys them, even if a VM then stays down: an operator's own evacuation can still use those hosts.
It also found that one try was not enough: in a full fleet, the room was in the rack that was rebooting, and came back six seconds after four VMs had been given up.

Taking the limit and the rule about companions out of the code at first broke no run. The story of too many dead hosts gave an order that was refused, and the dice had left out two of the six partitions.
With those mended, three runs of twenty fail for such defects, and eleven of twenty if a hold does not stop a move that is under way.
The stories are in `test/simulation/fences_test.go`. One lab runs Debian's `fence_redfish` against an emulated BMC. No real BMC was tried.
