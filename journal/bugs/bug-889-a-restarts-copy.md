# Bug 889: a restart's copy ignores its cap, and tries only one host

Fixed. An independent review of maintenance saw it once.

**How it showed.** A restart copied 128 MiB in 3 s under a cap of 10 Mbit. When its destination lost power, the VM booted on the drained host, although a third was free.

**Cause.** `carryDisks` booked no rate, and did nothing once the destination was given up.

**Fix.** After a failure the disks are offered to other hosts that say they could run the VM, up to three in all. A new leader has not got the needs of a guest, so it may still boot that on its source.

**A fix of the cap was undone.** It gave the copy the cap that its job had as the restart began, and let a capped job restart one VM with local disks at a time. An independent review showed two worse bugs.
A cap that lasted 12 s kept a VM down for minutes, and the shutdowns in turn made an accepted drain miss its deadline. A sound fix must follow the cap as it changes, and take turns only for the copies. [The queue of copies](../disk-queue.md) does both.

**Tests.** `TestARestartsCopyOutlastsItsDestination`, and `TestARestartsCopyKeepsToItsCap`.
