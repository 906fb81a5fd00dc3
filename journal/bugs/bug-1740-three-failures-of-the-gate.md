# Bugs 1740 to 1742: three failures of the gate

Each failed one run of the gate and passed another, and each was a bug of Ferry's.

## Bug 1740: a domain is deaf on its new host

**How it showed.** `TestThePackagedHookPlugsAManagersPort` lost 1,528 of 3,190 pings. That is 7.6 s, exactly the guest's time on its second host. No frame was redirected in either move.

**Cause.** The new TAP was down: Open vSwitch logged `Network is down` as it took the port, and again eleven seconds later. The hook adds the port before libvirt makes the device.
Open vSwitch then reads the device's flags, and writes them back with the promiscuous one, and so can undo libvirt's bringing it up in between. That race is inferred from the log, and was not reproduced.
The first suspects, the redirect's queues and the early start, were innocent.

**Fix.** The destination brings up each TAP that libvirt has made, as it accepts the redirect. That is after QEMU's start, and before the pause. A TAP with `managed='no'` is left to its manager.

**Test.** `TestANewPortThatItsSwitchHasLeftDownIsBroughtUp`.

## Bug 1741: a guest that its move slows loses frames

**How it showed.** `TestMovesOfABridgedDomainLoseNoRequest` lost 2,602 of 49,801 requests. One move had throttled the guest by 0.81 for 3.8 s, and replies came 3.4 s late.

**Cause.** A TAP on the operator's network queues 1,000 frames, which was half a second of that traffic. Only the pause was covered.

| Option | |
| --- | --- |
| A longer queue on the new TAP, before the guest runs there | Not built. It changes the operator's device for good, and does nothing for a first move. |
| Taking frames out whenever the queue has not been seen empty for a while | Not built. It would reorder the frames of any guest that receives at full speed. |
| **Taking them out when the queue is half full** | Chosen. The kernel does not give a queue's depth, so a packet socket counts the frames that enter, and the device those that leave. |

**Fix.** `tap/spillway.go` holds up to 16,384 frames or 64 MiB for each port, and feeds them back as the guest empties its queue. The keeper has one from the start of the copy until the stop, and again after an abort, and
the destination's agent from the commit until the guest has caught up. Frames that are taken out are also struck from the capture's history, or one would pass for the frame that QEMU swallows.

**Cost.** Two system calls for each port every 10 ms of a move. A guest that falls 500 frames behind gets them out of order. A port with over 62 unread frames keeps the old copy for up to 2 s longer. After an abort, the keeper holds the TAP open for at least 500 ms.

**What is left.** Over 50,000 frames a second can fill the other half between two looks.

**Test.** `TestAGuestThatIsBehindLosesNoFrame`.

## Bug 1742: a power cut takes the TPM of a domain whose local disk has just arrived

**How it showed.** In `TestADomainThatDiesAsItsLocalDiskArrivesKeepsItsUEFIVariables`, `virsh start` failed for a minute with `TPM result for CMD_INIT: 0x101`.

**Cause.** swtpm writes the arriving state without a flush, and the keeper flushed it only once the guest had run. By then the disks had changed hands, so the domain could boot nowhere else.
The test's power cut usually came a few milliseconds too late. With the new QEMU frozen at the disk's arrival, it failed six times of six.

**Fix.** A destination to which disks have been copied flushes the TPM's state before it says that the guest is loaded.

**Cost.** One more flush in the pause of a domain that has both a TPM and local disks: [about 4 ms](bug-2046-the-flush-of-an-arriving-tpm.md).
