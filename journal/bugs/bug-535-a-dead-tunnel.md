# Bug 535: a drain moves VMs onto a host whose tunnel is dead

**Fixed.** An independent review of clients found it. With `ferry0` set down or deleted, the host stayed `ready` and healthy, and a VM that a drain moved there answered nothing.

**Cause.** The agent kept its firewall and its checksum link in order, but neither the tunnel nor its own TAPs.

**Fix.** Every 2 s, and before each new port, the agent brings the tunnel up, puts its program and MTU back, or makes it again. A new tunnel gets the old interface index, because that is a constant of every loaded program. Its own TAPs and the checksum link get the same care. If mending fails, as when another device has taken the UDP port, the host refuses new ports, the dry run shows that, and `/healthz` says why.

A copy that was prepared earlier was [bug 696](bug-696-a-tunnel-breaks-after-a-preparation.md).

**Cost.** A few netlink calls for each new port, and two for each TAP every 2 s. None is in a pause.

**Test.** `TestAHostMendsWhatCarriesItsVMsPackets` and `TestAHostWhoseTunnelCannotBeMendedTakesNoVM`.
