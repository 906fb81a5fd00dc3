# What a host has plugged and learned

A domain's definition does not say all that its network needs. [Bug 1205](bugs/bug-1205-a-port-is-left-unplugged.md) and [bug 1206](bugs/bug-1206-a-filter-forgets.md) each cut a guest off after a move that exited 0.
The source now puts what it finds into the offer, and the destination sets that up while its QEMU waits for the stream. The pause gains one read of a file in `/run`, for a domain whose filter snoops.

## Ports

| Option | Verdict |
| --- | --- |
| Refuse every interface of the type `ethernet` | It would refuse those on a tenant's network, and those that are plugged into nothing. |
| Copy the port's whole record | Neutron numbers VLANs anew on each host, so the same tag could lead into another tenant's network. |
| Plug a plain port, and refuse the others unless a move hook provides them | Chosen. A plain port has no VLAN, label, limit or controller, so it gives a source no more power than `<source bridge>` does. |

One guess was wrong. The first version took a port of the TAP's name on the destination for proof that the TAP would be plugged. On the way back, Open vSwitch in user space never took up
the new device in the port that the guest had left, and the guest answered no ping for a minute. A plain port is now removed and added again, and a manager's old port proves nothing.

An uplink of Open vSwitch is a tunnel, a card, or a veth without labels, on the bridge or behind its patch ports. A container's veth has labels.
A Linux bridge has no labels, so there a veth counts only if the destination has one of the same name. Rules that a manager has put into the firewall or into OpenFlow for a plain port are not seen.

## Filters

libvirt has no call that reads or sets a learned address. It keeps snooped leases in `/run/libvirt/network/nwfilter.leases`, and an address from a first packet only in its memory and in the rules.

| Option | Verdict |
| --- | --- |
| Refuse or warn | A filter that learns is libvirt's default. |
| Add the parameter `IP` to the live definition | The filter would stop learning, and cut the guest off at its next address. |
| Write the destination's file of leases | libvirtd reads it only as it starts or compacts it. |
| Send a DHCP acknowledgement through the new TAP | Chosen. Both kinds of filter learn from it, and libvirt goes on expiring and replacing the lease. |

The keeper waits until the filter has the address, and fails the attempt after 10 s. It repeats a lease every 30 s with a minute's slack, since the guest's renewals go through the source until the pause.
A lease of another address in the meantime aborts the attempt. A lease that is shorter than its move has no test.
A test expected a second lease to show in the destination's rules. libvirt 9 records it, and makes rules only for the first. So a destination that still has a lease
of another address for the same interface, from an earlier stay, would cut the guest off. Such a host is refused until that lease ends.

An address from a first packet is the one in the TAP's `ebtables` rules that no filter spells out. If there is not exactly one, the destination learns by itself, as after `virsh migrate`.
The state of a filter's connections does not follow the guest.
