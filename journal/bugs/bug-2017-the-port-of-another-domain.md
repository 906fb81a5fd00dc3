# Bug 2017: a guest lands in the VLAN of a domain that has ended

**State:** fixed, but for a boot from a port with settings into an unlabelled port with others.

**How it showed.** An independent review moved a guest with a plain `ethernet` port named `tap0`. An earlier domain had left a port of that name in the destination's Open vSwitch, in VLAN 9.
The move exited 0, and the guest was in that VLAN.

**The cause.** Open vSwitch keeps a port when its device goes, and takes in the next device of that name. Ferry left any port that was not plain alone, in case a hook of libvirt's had just made it.
The same port would also have caught a TAP that belongs in a Linux bridge or in nothing, and that of a domain which Ferry boots there.

**The fix.** A domain's description lists its named TAPs, and whether its own host has a port with settings for each. Before libvirt makes a TAP, the destination refuses a port of that name
if it has settings and the source's has none, or if it is labelled with another MAC. That holds for live moves, boots and moves of local disks, and shows in their dry runs. A move hook that provides the port is exempt.
A plain port is replaced, now also if the TAP belongs in a Linux bridge.

Replacing every such port was considered. But its domain may only be shut off, and would then start in the wrong VLAN itself.
Comparing VLANs was considered too, but managers number them anew on each host.

**The cost.** Such a host does not take the domain until somebody deletes the port. Describing a domain with a named TAP runs `ovs-vsctl` three times, on hosts that have Open vSwitch.

**Test.** `TestNoGuestFallsIntoThePortOfAnotherDomain`.
