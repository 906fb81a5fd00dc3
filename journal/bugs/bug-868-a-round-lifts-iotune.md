# Bug 868: the copy of a local disk lets a guest exceed its `iotune` limits

Fixed on QEMU 7.2, and open on QEMU 10. It was [a lead](../leads-on-local-disks.md) of an independent review of local disks.

**How it showed.** While a domain's local disk was copied, requests that were waiting for a disk's limit went past it.

**Cause.** Each round's `transaction` drains every disk, as in [bug 547](bug-547-a-stall-before-the-pause.md).

**Fix.** A domain with `iotune` gets the transaction's actions as separate commands, which QEMU 7.2 runs without a drain. On QEMU 10 a round still drains every disk, and which of its commands does so was not found.

**Cost.** Four more round trips for each written disk, in each round and in the pause.

**Test.** `TestARoundOfQEMULeavesTheRequestsOfOtherDisksWaiting` failed on QEMU 7.2 without the fix. For later versions it is marked, as bug 547.
