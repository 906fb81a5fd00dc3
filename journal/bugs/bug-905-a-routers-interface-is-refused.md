# Bug 905: a router's interface is refused once it has an IPv6 address

Fixed. It was [a lead](../leads-on-clients-and-routes.md) of an independent review.

**How it showed.** A router's interface was refused once that router had given it an IPv6 address.

**Cause.** [The guard of uplinks](bug-537-the-uplink-becomes-a-port.md) counted advertised addresses and routes.

**Fix.** With `--router` it does not count them. A first fix excused them for any VM, and a review had it take a host's storage network.

**Test.** `TestOnlyAnInterfaceThatTheHostCanSpareBecomesAPort` failed without the fix.
