# Bug 77: `virsh resume` on a move's destination runs a second copy

**State:** open.

**How it showed.** An independent review ran `virsh resume` on a destination that had loaded the guest, before the commit. The pause was then called off, and both copies ran.
The destination's keeper pauses and ends such a copy within about a second, but it has run by then. QEMU's locks stop the second copy only if the domain writes an image on storage that shares them.

**The cause.** libvirt ends the destination's job when the guest is loaded, and then obeys anybody. [Bug 18](bug-18-commands-in-a-move.md) sealed only the source.

**The fix left to try.** Keep that job open too: call `Finish` only after the commit, and learn from QEMU that the guest is loaded. That puts `Finish` into the pause, and libvirt ends such a QEMU if it restarts, which would
leave the domain in doubt. No attempt has been made.

**Tests.** `TestResumingTheDestinationsCopyRunsNoSecond` expects the bug.
