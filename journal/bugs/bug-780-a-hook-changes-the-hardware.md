# Bug 780: a move hook changes the hardware of a domain's next boot

**Fixed.** [A review of disks and boots](../disks-and-boots-review.md) found it, and a review of Ferry's stated limits listed it as K21.

**How it showed.** A hook edited `persistent.xml`, and the next boot had another MAC or memory size than the domain's record.

**Cause.** libvirt compares the hardware of the live definition. Nobody compared the other.

**Fix.** Wherever Ferry reads a hook's edits, it compares the memory, the number of vCPUs, the MACs and the disks' targets. A change refuses the host, in the dry run too.
Other devices are not compared, since a hook may have to replace a console or a passed-through device.

**Cost.** A hook that makes such an edit on purpose, or that rewrites the memory in another unit, has to stop.

**Test.** `movehook.TestAHookCannotChangeTheHardwareOfTheNextBoot` failed without the fix.
