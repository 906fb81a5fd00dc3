# Bug 818: a booting VM that moves no longer holds up its spread group's restarts

**Open.** An independent review of the fixes to the control plane found it. A restarted VM was moved live while it booted, and its partner was then restarted at once.

**Cause.** Bug 539's fix counts a guest as booting only on the host that booted it (`withQEMU`, `showBoots`).

No fix has been tried, and it has no test.
