# Bug 99: an agent that restarts puts another domain's TAP on a tenant's network

**State:** fixed.

**How it showed.** An independent review found it. A domain's interface on a tenant's network was unplugged, libvirtd restarted, and gave the name `vnet0` to a domain that Ferry had never adopted.
The next agent attached that TAP: it got 15 of 15 pings that the tenant sent to the first domain, and lost its own network.

**The cause.** The keeper knows a TAP by its index, which the kernel does not give out again. The agent attached it by its name.

**The fix.** The agent goes by the index too. A TAP that has gone also no longer keeps the domain's later interfaces from being connected.

An interface that is plugged in again is a new one, even with the same MAC, and is on the bridge that the command names. [The guide](../../docs/libvirt.md) now says so. Ferry reports that since [bug 129](bug-129-an-interface-plugged-in-again.md).

**The cost.** None. A TAP that an older agent has attached in this way stays attached until its domain is shut off or the interface is unplugged.

**An independent review** repeated the first case, and the other domain got no frame. The keepers of the last release note the index too.

**Tests.** `TestATAPThatHasAnUnpluggedOnesNameJoinsNoTenant`.
