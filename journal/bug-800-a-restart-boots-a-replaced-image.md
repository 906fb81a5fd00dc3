# Bug 800: a restart boots a domain's replaced image

Fixed. An independent review of the promises found it.

**How it showed.** A running domain's image was replaced by a copy of itself. A drain with `if_stuck: restart` shut the domain down and booted that copy, without the guest's flushed writes.

**Cause.** The check that refuses a live move for this made the domain count as stuck. Before a shutdown, only Ferry's own guests had their disks checked.

**Fix.** `ShowDefinition` takes `to_restart`. The agent then checks that QEMU has open the very files that the next boot finds for each writable disk, with its backing and data files. A drain asks when it plans, so the dry run shows the refusal. Every restart and reboot asks again before its shutdown.

A replaced CD is no obstacle, nor is a disk that an edit has taken out of the next boot. Running all of a destination's checks on the domain's own host was considered: it would refuse to reboot domains that merely cannot move.

**Cost.** One more call to the agent for each reboot. A backing file that was replaced by an equal copy is refused too, and needs `ferry vm stop` and `ferry vm start`.

**What is left.** An image that is replaced while the guest shuts down goes unnoticed. An agent of 8d6a4501 makes no such check.

**Test.** `TestADomainThatCouldNotBootAgainIsLeftRunning`, which failed without the fix.
