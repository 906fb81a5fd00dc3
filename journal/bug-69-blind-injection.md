# Bug 69: root on a host can send frames into any tenant

**State:** open, with marked tests, and described in [the threat model](../docs/threat-model.md). This is what is left of [bug 30](bug-30-forged-vxlan.md).

**How it shows.** Root removes its own host's firewall rule, and sends a frame in the name of a VM that runs elsewhere. It gets no answer, since the receiver refuses its claims to addresses.
It has three ways round that: for a VM that has left it within 30 s; for an address that no VM has or may hold, such as that of a gateway behind a third party; and, if the underlay lets it forge its source address, by posing as a third party or as a VM's last host.
A container or a guest outside Ferry can do the last to its own host's VMs, if that host does not check the source of its packets.

**What is fixed.** Such a guest could reach every host. A host's firewall now drops VXLAN that it would route, unless its route to the source leads back the same way (`TestARoutedGuestCannotPoseAsAnotherHost`).
The first form of that rule also dropped the VXLAN that guests exchange over the operator's own bridge, as an independent review of the fix showed. So it spares what leaves through a bridge, and a host whose uplink is a bridge still needs `rp_filter`.
The same check on what a host receives would drop true frames wherever routes are asymmetric.

**Cause.** A receiver does not compare a frame's outer source with the route of its inner source.

**The fix left to try.** Accept a frame only from the host in its sender's route, from that VM's last host, from the destination of its open move, or as a redirect from the receiver's last host. A VM answers
from its new host before any client has the route, so the reflectors would have to announce each move as it opens, and its turn would have to wait for that. This doubles the routes of a drain, and makes
promise 5 depend on the reflectors. It has not been attempted.

A smaller fix is left to try for gateways: the reflectors could list each network's gateway, so that only its holders and third parties may claim it. They would have to keep
third parties through a wipe of the store, or the tenants would lose their gateways.

**Tests.** `forwarder.TestRootOnAHostCannotSendInTheNameOfAVMThatIsElsewhere` and `forwarder.TestRootOnAHostCannotClaimAGatewayThatIsNoVM`.
