# Bug 902: a live host whose firewall rejects probes is fenced

Fixed. Reading the code for [bug 901](bug-901-a-firewall-rejects-probes.md) led to it, and a lab showed it.

**How it showed.** A live host's own firewall rejected all TCP as "administratively prohibited". `ferry vm start --fenced` booted a second copy of its VM.

**Cause.** A probe went by `connect`'s error number. "Prohibited" gives `EHOSTUNREACH`, as a dead host does.

**Fix.** That of bug 901, at the same cost: a host that sends the ICMP error is alive.

**What stays.** A host whose ICMP errors come from another of its addresses looks silent.

**Test.** One half of `TestAFenceGoesByWhoseFirewallRejectsItsProbes`, which failed without the fix.
