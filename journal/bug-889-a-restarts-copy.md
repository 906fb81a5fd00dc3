# Bug 889: a restart's copy ignores its cap, and tries only one host

**Fixed.** An independent review of maintenance saw it once.

**How it showed.** A restart copied 128 MiB in 3 s under a cap of 10 Mbit. When its destination lost power, the VM booted on the drained host, although a third was free.

**Cause.** `carryDisks` booked no rate, and did nothing once the destination was given up.

**Fix.** The copy keeps to the cap that its job had as the restart began, and the plan counts that time. A capped job restarts one VM with local disks at a time. After a failure the disks are offered to other hosts that say they could run the VM, up to three in all.

**Cost.** Under a cap the VM is down for longer, and a window that is too short for that is refused. A new leader has not got the needs of a guest, so it may still boot that on its source.

**Test.** `TestACappedDrainCopiesTheDisksOfOneRestartAtATime`, which failed without the fix. `TestARestartsCopyKeepsToItsCapAndOutlastsItsDestination` plays both cases in a lab. Its first draft wanted the time for 64 MiB, but the disk has 32 MiB of data, which took 13.7 s at 20 Mbit.
