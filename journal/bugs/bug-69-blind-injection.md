# Bug 69: root on a host can send frames into any tenant

**State:** open, with a marked test, and described in [the threat model](../../docs/threat-model.md). This is what is left of [bug 30](bug-30-forged-vxlan.md).

**How it shows.** Root removes its own host's firewall rule, and sends a frame in the name of a VM that runs elsewhere. It gets no answer, since the receiver refuses its claims to addresses.
It has three ways round that: for a VM that has left it within 30 s; for an address that no VM has or may hold; and, if the underlay lets it forge its source address, by posing as a third party or as a VM's last host.
A container or a guest outside Ferry can do the last to its own host's VMs, if that host does not check the source of its packets.

**What is fixed.** Such a guest could reach every host. A host's firewall now drops VXLAN that it would route, unless its route to the source leads back the same way (`TestARoutedGuestCannotPoseAsAnotherHost`).
The first form of that rule also dropped the VXLAN that guests exchange over the operator's own bridge, as an independent review of the fix showed. So it spares what leaves through a bridge, and a host whose uplink is a bridge still needs `rp_filter`.
The same check on what a host receives would drop true frames wherever routes are asymmetric.

**Cause.** A receiver does not compare a frame's outer source with the route of its inner source.

**Gateways are fixed.** While the ledger has a third party, the reflectors list each network's gateways as rights of nobody. Only their holders and third parties can then claim them.
A wipe that loses every third party ends the reservations too, so it takes no gateway away. Agents of the previous release read the same list.
The cost: up to three more rights for each tenant, and other hosts take a new router's ARP only once they have its route or its right.

**The check of senders was tried, and dropped.** Four lines in `from_tunnel` dropped a frame unless it came from the host in its sender's route, or from the receiver's last host. The marked test then passed.
But the frame in that test is exactly a moved VM's first reply: it comes from a host that the receiver has never heard of, before the new route. So the check trades promise 5 for this one.
It also dropped a frame that was redirected twice, in `TestEveryLostFrameIsCounted`. A run of `TestThereAndBackLosesNoPacket`, to count the losses, ran out of time on a crowded machine.

**What is left to try.** The reflectors could announce each move's destination, and its turn could wait until every host of the tenant has that. This doubles the routes of a drain, and one silent host would then stop every move, or lose its replies.
Or a receiver could send such a frame to the host in its sender's route, which knows of the move and could vouch for it. That needs a second header, and can reorder replies.

**Tests.** `forwarder.TestRootOnAHostCannotSendInTheNameOfAVMThatIsElsewhere` is marked. `forwarder.TestRootOnAHostCannotClaimAGatewayThatIsNoVM` was, and now gives the receiver the reservations
that `reflector.TestGatewaysAreReservedOnlyWhileAThirdPartyIsKnown` checks.

**Without the fix.** An independent review took three parts of the gateways' fix out in turn. The reflector's test failed if the list had no reservations. The forwarder's failed if no gateway was reserved, and if a MAC of zeros counted as its holder.
