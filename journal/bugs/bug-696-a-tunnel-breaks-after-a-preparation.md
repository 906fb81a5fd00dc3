# Bug 696: a prepared drain moves VMs to a host whose tunnel has since broken

Fixed. An independent review of [bug 535](bug-535-a-dead-tunnel.md)'s fix found it.

**How it showed.** After `drain --prepare`, another device took the destination's VXLAN port. The dry run and the drain exited 0, and the VM answered nothing.

**Cause.** The tunnel was checked only when a port was made. A dry run asks no host about a stand-in, unless an MTU is odd, and kept a prepared copy whatever its host said.

**Fix.** The destination looks at the tunnel's last known state in the pause, before it says that it is ready. A host with a broken tunnel also reports an MTU of 1, so every dry run asks it and gives up the copies there, and boots prefer other hosts. Controllers of 8d6a4501 understand that too.

**Cost.** One atomic load in the pause. The state is up to 2 s old, since a pause cannot wait for netlink. A drain that was admitted before the break pauses the VM once in vain.

**Tests.** `TestAPreparedCopyIsNotCommittedOnAHostWhoseTunnelHasBroken`, which ran 20 times on a loaded machine, and `TestAHostWhoseTunnelCannotBeMendedTakesNoVM`.
