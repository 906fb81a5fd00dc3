# Bug 30: any process on any host can send into any tenant, and overhear it

**State:** fixed. What root on a host can still do is [bug 69](bug-69-blind-injection.md).

**How it showed.** In an independent review, the user `nobody` sent one UDP datagram to port 4789, from a host that had no VM of the tenant. The victim got a frame in
another VM's name. Forged ARP could then draw that VM's traffic. Every QEMU was such a process, and a guest whose traffic a host masquerades could do the same.

**Cause.** A host checked only the outer source address of what came out of the tunnel.

**Fix.**

1. **Only the forwarder sends VXLAN in a host's name.** One nftables rule, after NAT, drops all else (`forwarder/firewall.go`). The agent puts it back within 2 s if a reload
   of the host's firewall removes it. It goes by the device that a packet came from, and not by a mark, so an older agent's programs pass it during an upgrade. Each new QEMU also gets an empty network namespace.
   That at first hid QEMU from the lab's faults, which now find it through its keeper.
2. **The receiver checks claims** (`forwarder/claims.h`). ARP and neighbour discovery may give an address only to the MAC that has it in a route, or that may hold it as a virtual IP. The holder of
   the IPv6 gateway's address may also claim fe80::1. No move changes any of that.
3. **The receiver drops the other ways to draw traffic:** DHCP replies, router advertisements and solicitations, redirects, VLAN tags and other protocols.

Third parties are exempt from 2 and 3, since the operator's routers stand behind them. So is a VM's last host, for that VM, until 30 s after the move: what it hands over
includes its own agent's answers. So a move loses no frame to these checks.

Virtual IPs change without a new sequence, so they cannot ride in the routes. The reflectors send them, with the third parties, as a list of their own.

An independent review found that a process needed no privilege to reach the VMs of its own host, by binding a socket to a VM's interface and broadcasting. It could offer a forged
lease in that way. A second rule now drops all that the host's own stack sends into a port (`TestAProcessCannotSendStraightIntoAPortOfItsHost`). It knows ports by their group of interfaces, 4789.

A later review found two flaws.

- **That rule missed the TAP that QEMU reads,** which lies behind the port, so any user could still broadcast into every guest that Ferry had booted. That TAP is now in the group too. An agent
  adds those of older keepers 2 s after it starts (`TestAProcessCannotSendStraightIntoAGuestsTAP`).
- **Each change of the list held up routes.** With 20,000 rights, a reflector spent 5.8 s of CPU on comparing lists for 4,000 peers, and each host 130 ms on reading its list back. A reflector now
  compares them once, and a host takes 2 ms (`TestAChangeOfRightsIsWorkedOutOnceForAllPeers`, `TestAChangeOfRightsDoesNotReadTheOthersBack`).

A third review broadcast on every device of a host, and reached no VM through the tunnel, the checksum link or a gateway's port. It found that a domain which libvirt boots was outside the group
until the agent had taken it, which is when it asks for its lease. libvirt's hook now puts it there (`TestATenantsDomainThatStartsAgainIsNeverOnItsOldBridge`).

**Cost.** Hosts need `nf_tables`. There is one new BGP message, which older endpoints ignore. Until a host has heard from an upgraded reflector, it checks only routed addresses. A true router's
IPv4 redirects no longer reach other hosts, so guests go on sending by way of it. Each frame from the tunnel has its headers read once more; that has not been measured.
Every new session is sent the whole list, at 26 bytes for each right.

**Tests.** In `forwarder`: `TestAProcessWithoutPrivilegesCannotSendIntoATenantsNetwork`, `TestAMasqueradedGuestCannotSendIntoATenantsNetwork`, `TestAHostCannotClaimAnotherVMsAddress` and
`TestOnlyAThirdPartyOrAVMsLastHostMayPoseAsItsRouter`. In `reflector`: `TestEndpointsFollowWhoMayHoldEachVirtualIP`.
