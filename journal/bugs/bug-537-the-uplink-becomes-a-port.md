# Bug 537: `vm create --interface` takes the host's own uplink

**Fixed.** An independent review of clients found it, on a host whose address is on `lo`. The host went dark.

**Cause.** The guard looked only for an IPv4 address on the interface itself.

**Fix.** It also looks for IPv6 addresses, for routes in every table, for devices built on the interface, and for a master. A TAP's master does not count, and neither does a veth's bridge unless the host has its own address or a gateway there: those are guests' ports, which worked before.

**Cost.** Three listings of the host's network for each interface that is attached.

**Test.** `TestOnlyAnInterfaceThatTheHostCanSpareBecomesAPort`.
