# Bug 547: storage that has stalled before any pause silences a guest

Independent reviews found two ways.

## The destination's drive

Fixed. With the destination's file system frozen under a prepared copy, a guest was silent until it thawed. A flush of a clean file does not wait for such a drive, so the first write was the label's, after the source had let go.

The destination now writes its label again when the source is about to pause, and the source asks anew if that was over 2 s ago. It costs one write outside the pause.
`TestNoPauseBeginsWhileTheDestinationsDriveTakesNoWrite` shows it.

## A domain's other disks

Fixed in part. While a domain's local disk is followed, a stall of its shared disk stopped the whole guest. Each round's `transaction` drains every disk, and `query-named-block-nodes` examines every file, both in QEMU's main loop.

A round now waits until the storage of the domain's other images has answered a `statfs`, and each block device a direct read. Base images and CDs count too, since QEMU examines them as well.
A stall that begins during a round's few commands still stops the guest. So does one of a network disk, which only QEMU can reach.

Separate commands in place of the transaction were considered. From QEMU 8 on, adding the node that holds the bits takes the graph's lock, which also waits for every request. That was not tried.
`TestARoundFirstAsksEveryOtherImageAndDeviceOfQEMU` shows what is asked. No test stalls a device under a guest. The review's script, which stalls a share, passed once.
