# Bug 25: a tenant's domain hears its old bridge

**State:** fixed in part.

**How it showed.** After a restart of libvirtd, a domain on a tenant's network was sent about 95 frames of the bridge in its definition. And after `ferry vm release`,
an interface with `<port isolated='yes'/>` was back in its bridge without the isolation.

**The cause.** libvirtd puts every TAP into its definition's bridge when it starts, and the keeper took it out again only afterwards. A release restored the bridge,
and none of the port's settings.

**The fix.** A TAP that Ferry has taken gets a macvlan, which stays down. The kernel lets no such device join a bridge, so libvirtd logs an error and goes on.
An isolated port, or one in a VLAN, is now an obstacle to joining a tenant's network.

An independent review took the macvlan out, saw its test fail, and found that a release removes it.

**What is open.** A domain that libvirt boots afresh has new TAPs, which are in their bridges until the agent takes the domain back. That is seconds, or as long as the
agent is down. The fix left to try is for Ferry's hook to take them out in its `start` phase, which comes before the guest runs. The hook would need a durable
list of each adopted domain's joined interfaces.

**The cost.** One more network device for each joined interface, named `fpin` and a number.

**The tests:** `TestATenantsDomainNeverHearsItsOldBridge` and `TestAReleasedInterfaceIsAsIsolatedAsItWas` pass. `TestATenantsDomainThatStartsAgainIsNeverOnItsOldBridge` is expected to fail.
