# Bug 1205: a domain arrives with no network

**State:** fixed. A manager's port needs a move hook.

An independent review with real Open vSwitch found two moves that exited 0 and left the guest cut off.

| Case | Cause | Fix |
| --- | --- | --- |
| An interface of the type `ethernet` | libvirt makes its TAP and plugs nothing. Ferry looked only at the definition. | The source says how the TAP is connected. The destination plugs a plain port, and refuses any other unless its move hook provides it. |
| A bridge of Open vSwitch without an uplink | The kernel does not list its ports, and Ferry assumed an uplink. | Both hosts ask `ovs-vsctl`, and follow patch ports. |

[What a host has plugged and learned](../plugged-and-learned.md) has the options.

**Tests.** `TestWhatAHostHasPluggedAndLearnedFollowsItsGuest` and `TestADomainStaysUnlessItsPortWouldBeConnected`.
