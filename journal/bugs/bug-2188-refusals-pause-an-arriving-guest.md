# Bug 2188: refused starts keep an arriving guest paused

**Found by** an independent review of claims.

**What happened.** Two clients repeated a `virsh create` that was rightly refused, and another domain's move to that host was silent for 8 s.

**Cause.** The hook waits with the domain locked. The second call probably waited for that lock while it held libvirt's list of domains; one client alone did no harm.

**Fix.** The door forwards one start of a name at a time, and holds a definition of that name meanwhile. Two clients that go round the door, or that restore a file, can still do it.

**Tests.** None in the repository yet.
