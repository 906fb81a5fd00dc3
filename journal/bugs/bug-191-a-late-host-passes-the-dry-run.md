# Bug 191: a dry run passes a domain that no host has checked

**State:** fixed. A dry run waits 15 s for a domain's hosts, and names a host that has not answered by then.

**How it showed.** On emulated machines that shared three busy cores, `TestFerryFollowsLibvirtAndNamesWhatCannotMove` saw a dry run pass although the destination had no bridge.
By its libvirt's log, the source took 3.1 s to say what the domain needs. The controller waited 3 s, and the destination had no objection to needs that nobody had told it.

**The cause.** Silence counted as consent. The lab's tests knew it, and repeated their dry runs until one was refused. A host checks its domains one after another, so many domains could use up the time as well.

**The fix.** For a dry run, silence is an obstacle. A real job still waits only 3 s, and then goes ahead: each move makes [the same checks](bug-169-what-a-domain-takes-from-its-host.md), and a slow libvirt should not refuse a drain or use up its deadline.

**Test.** `TestADryRunPassesNoDomainThatAHostHasNotChecked`.
