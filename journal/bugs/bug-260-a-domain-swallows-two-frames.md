# Bug 260: a domain without vhost-net loses a frame in its move

**State:** fixed. The keeper traces QEMU's reads of the TAP, and hands over each frame that QEMU has read since the queue was last empty.

**How it showed.** `TestBetweenVersionsARackDrains` lost one request, and we suspected the mix of versions. That was wrong. An independent review bounced one domain with no fault,
and 5 of 20 and 4 of 16 moves lost exactly one request.

**Cause.** A frame that comes while QEMU waits for its vCPUs to stop is read and thrown away, and QEMU then reads another. With vhost-net the keeper counted those reads. Without it, it assumed one.
A trace of QEMU's reads explained all 16 moves: the four with a loss ended in `EAGAIN, frame, frame`, and the others in `EAGAIN, frame`.

**The options.** Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Always hand over two frames | Most moves would then duplicate one. |
| Hold frames in front of the TAP, as for Ferry's own guests | That needs no inference, but QEMU chose the moment of the pause. |
| **Log the reads and their results in a perf ring** | The kernel overwrites the ring, so nothing reads it until the pause (`vm/domain/tap/readlog.go`). |

A pause that is called off now also puts the discarded frame back. It arrives after the one that QEMU has kept.

**Limits.** QEMU also stops reading after 50 frames, or when the guest's ring is full. A ring that fills at exactly such a multiple, just before the stop, still loses a frame. So can a kernel that cannot trace system calls.

**Tests.** In `TestMovesOfADomainLoseNoRequest`, 5 of 12 moves lost a request before the fix. After it, none of 88,476 requests was lost or duplicated.
The called-off pause has only a unit test.

**Later.** That test lost two requests while its guest was 3.5 s behind. That was [bug 920](bug-920-frames-from-before-the-move.md).
