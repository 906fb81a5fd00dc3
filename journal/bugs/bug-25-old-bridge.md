# Bug 25: a tenant's domain hears its old bridge

**State:** fixed.

**How it showed.** After a restart of libvirtd, a domain on a tenant's network was sent about 95 frames of the bridge in its definition. One that libvirt booted afresh was on that bridge until the agent took it back. And after `ferry vm release`,
an interface with `<port isolated='yes'/>` was back in its bridge without the isolation.

**The cause.** libvirtd puts every TAP into its definition's bridge when it starts, and the keeper took it out again only afterwards. A release restored the bridge,
and none of the port's settings.

**The fix.** A TAP that Ferry has taken gets a macvlan, which stays down. The kernel lets no such device join a bridge, so libvirtd logs an error and goes on.
An isolated port, or one in a VLAN, is now an obstacle to joining a tenant's network.

An independent review took the macvlan out, saw its test fail, and found that a release removes it.

For a boot, Ferry's hook does the same before QEMU starts, and empties the TAP's queue. It goes by a durable file that names the domain's joined MACs (`vm/domain/joined.go`). The keeper removes that file when the domain
is released or leaves. If the domain was shut off then, the agent does, by the ledger, and gives back the bridges of one that has booted meanwhile. A domain that the ledger no longer has counts as released.

A later review took that part of the hook out, and saw its test fail.

**The cost.** One more network device for each joined interface, named `fpin` and a number. After a boot, such an interface reaches nothing until the agent has taken the domain back.
A move's staging syncs one more file, and the agent reads the record of each such domain that is shut off once a minute.

**The tests:** `TestATenantsDomainNeverHearsItsOldBridge`, `TestAReleasedInterfaceIsAsIsolatedAsItWas` and `TestATenantsDomainThatStartsAgainIsNeverOnItsOldBridge`.
