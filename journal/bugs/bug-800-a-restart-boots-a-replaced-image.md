# Bug 800: a restart boots a domain's replaced image

Fixed. An independent review of the promises found it.

**How it showed.** A running domain's image was replaced by a copy of itself. A drain with `if_stuck: restart` shut the domain down and booted that copy, without the guest's flushed writes.

**Cause.** The check that refuses a live move for this made the domain count as stuck. Before a shutdown, only Ferry's own guests had their disks checked.

**Fix.** `ShowDefinition` takes `to_restart`. The agent then checks that QEMU has open the very files that the next boot finds for each writable disk, with its backing and data files. A drain asks when it plans, so the dry run shows the refusal. Every restart and reboot asks again before its shutdown.

A replaced CD is no obstacle, nor is a disk that an edit has taken out of the next boot. Running all of a destination's checks on the domain's own host was considered: it would refuse to reboot domains that merely cannot move.

**During the shutdown.** That left an image which is replaced after the check. The agent now notes the files that passed, under the record's sequence. The reboot or restart asks again
once the guest is off, before it copies or boots anything. If a path leads elsewhere, the domain stays stopped, and the command says why. `ferry vm start` makes no such check, since replacing a stopped domain's image is ordinary work.

That fix left sound domains off, which was [bug 871](bug-871-a-reboot-misses-a-disk.md).

The same two checks look for [an old definition](bug-869-an-old-definition.md).

**Cost.** Two more calls to the agent for each reboot. A backing file that was replaced by an equal copy is refused too, and needs `ferry vm stop` and `ferry vm start`.

**What is left.** libvirt opens an image by its path, so a rename in the moment between the last check and that is not seen. An agent of 8d6a4501 makes no such check.

**Tests.** `TestADomainThatCouldNotBootAgainIsLeftRunning` and `TestNoRebootBootsAnImageThatWasReplacedDuringItsShutdown` each failed without its fix.

**Without the fix.** An independent review took both exceptions of bug 871 out, and that test failed. But it passed without either one alone, since its overlay is both missing and unnamed.
`libvirt.TestADiskThatIsAwayAfterAShutdownKeepsNoDomainOff` and `TestARebootIgnoresAReplacedFileThatItsBootDoesNotName` now each fail without one.
