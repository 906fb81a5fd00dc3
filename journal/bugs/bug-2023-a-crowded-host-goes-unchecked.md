# Bug 2023: a host with many domains is never checked

**Fixed.** An independent review of Ferry's limits found it.

**How it showed.** With 80 ordinary domains on a host, every dry run was refused because the host had "not answered". A real drain that had to be refused closed the host, and ended `partial`.

**Cause.** The controller asked about all of a host's domains in one call, and takes no answer over 1 MiB. That one call also had 3 s, however many domains it named.

**Fix.** It asks about twelve at a time, which fit even at the largest size that each may have. Each call has its own timeout, and a host that fails one is asked no more, so a hung libvirtd costs what it did.
A larger limit was rejected: it would only move the bug, and let a host take more of the leader's memory.

**Cost.** A host with 30 domains takes three calls in turn, in place of one.

**What is left.** A real drain still goes ahead if a host does not answer in time, since it may be an emergency, and each move makes the same checks. Destinations are still asked in one call, whose answer is short.

The review's own script still fails: it needs a domain that cannot move, and suspends one for that, but a paused domain now moves. Its dry run of 80 domains passes. The drain that followed missed its 45 s on a crowded machine.

**Test.** `TestEveryVMOfACrowdedHostIsChecked`, which failed without the fix.
