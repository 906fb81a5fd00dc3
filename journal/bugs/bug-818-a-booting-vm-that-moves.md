# Bug 818: a booting VM that moves no longer holds up its spread group's restarts

**Fixed.** An independent review of the fixes to the control plane found it. A restarted VM was moved live while it booted, and its partner was then restarted at once.

**Cause.** Bug 539's fix counts a guest as booting only on the host that booted it (`withQEMU`, `showBoots`).

**Fix.** The leader keeps what the first host said. A guest that moves before its first frame counts as booting until 65 s after its boot was first reported.
Asking the destination was only considered. QEMU announces a guest that has arrived, so a frame there proves nothing.

**Cost.** The next restart of such a group waits the whole 65 s. A leader that starts after the move does not know of the boot.

**Test.** `TestAGuestThatMovesWhileItBootsIsBootingForAsLongAsAnyBootTakes`, which failed without the fix.
The review's script passes.
