# Bug 561: guests that invent link-local addresses both hold a virtual IP

**Fixed.** An independent review of clients found it, with keepalived.

**Cause.** A guest keeps an invented link-local address, because it needs one for DHCPv6. VRRP must come from that address, and was dropped as forged.

**Fix.** VRRP may come from a link-local address that is neither the gateway's nor of the form that a MAC gives. The review suggested that a port should own such addresses. It could then claim another guest's, and draw its traffic.

**Cost.** None. Any VM of the tenant could already send VRRP.

**Test.** `TestVRRPMayComeFromAnInventedLinkLocalAddress`.
