# Bug 547: storage that has stalled before any pause silences a guest

Independent reviews found two ways.

## The destination's drive

Fixed. With the destination's file system frozen under a prepared copy, a guest was silent until it thawed. A flush of a clean file does not wait for such a drive, so the first write was the label's, after the source had let go.

The destination now writes its label again when the source is about to pause, and the source asks anew if that was over 2 s ago. It costs one write outside the pause.
`TestNoPauseBeginsWhileTheDestinationsDriveTakesNoWrite` shows it.

## A domain's other disks

Fixed in part. While a domain's local disk is followed, a stall of its shared disk stopped the whole guest. Each round's `transaction` drains every disk, and `query-named-block-nodes` examines every file, both in QEMU's main loop.

A round now waits until the storage of the domain's other images has answered a `statfs`, and each block device a direct read. Base images and CDs count too, since QEMU examines them as well.
A stall that begins during a round's few commands still stops the guest. A network disk cannot be asked, since only QEMU reaches it.

A domain that has a network disk now gets the transaction's actions as separate commands, which QEMU 7.2 runs without a drain. That costs four more round trips for each written disk, in each round and in the pause.
The same goes for a domain with `iotune`, since a drain also let its waiting requests past their limits ([bug 868](bug-868-a-round-lifts-iotune.md)).
On QEMU 10 that does not help: a round still drains every disk. Which of its commands does so was not found. Nor was a real network disk tried, whose driver may ask its server during `query-named-block-nodes`.
`TestARoundOfQEMULeavesTheRequestsOfOtherDisksWaiting` failed on QEMU 7.2 without this, and is marked for later versions.
`TestARoundFirstAsksEveryOtherImageAndDeviceOfQEMU` shows what is asked. No test stalls a device under a guest. The review's script, which stalls a share, passed once.
