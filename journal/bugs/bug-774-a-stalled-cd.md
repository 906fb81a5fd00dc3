# Bug 774: a stalled share with only a CD stops a guest

Fixed with the rest of [bug 547](bug-547-a-stall-before-the-pause.md). An independent review of local disks found it.

**How it showed.** Under libvirt 11, a domain with a local disk was in a prepared drain. It stood still for all 15 s of a stall of its CD's share, although it never read the CD.

**Cause.** A round first probed only writable files, but QEMU examines the others too.

**Fix and cost.** A round probes them all, so such a move waits for the share while its guest runs.

**Test.** `TestARoundFirstAsksEveryOtherImageAndDeviceOfQEMU`. In one run of the review's script, the longest silence in each of two stalls was 0.1 s.
