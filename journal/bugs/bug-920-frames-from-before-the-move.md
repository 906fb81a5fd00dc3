# Bug 920: a domain that is behind loses two requests in each move

**Fixed.** The gate found it on an overloaded machine.

**How it showed.** `TestMovesOfADomainLoseNoRequest` lost 2 of 135,570 requests, while its guest was 3.5 s behind. We first put that down to [bug 260's limit](bug-260-a-domain-swallows-two-frames.md), which can lose only one.

**Cause.** In the record, the two lost requests lay between the last one in the guest's ring and the first one that was handed over. So they were the two frames that QEMU swallows as it stops.
The keeper finds those in a capture of the TAP, which begins with libvirt's job. These had been queued about a second before that, and the capture never saw them.

**Fix.** Once the capture has begun, the keeper waits up to 50 ms to see each queue empty. Failing that, it reads the waiting frames and queues them again, so that they pass the capture.

Bug 260's limit also struck such a guest in one move of 50, by reading: a run of reads of 50n + 1 frames counted as whole batches and one swallowed frame. That rule now holds only for a run that fits into a guest's ring.

**Only considered.** To begin the capture sooner, which narrows the gap and does not close it. To hold the pause until the old frames are read, which a guest that takes no frames would block, and which a domain that QEMU copies cannot do.

**Runs.** A client kept 12,000 UDP requests outstanding to a domain of 192 MiB, on four cores.

| | Moves | Requests | Lost | Duplicated | Longest wait |
| --- | --- | --- | --- | --- | --- |
| Before | 6 | 302,976 | 12, two in each move | 0 | 1.6 s |
| After | 16 | 593,024 | 0 | 0 | 2.6 s |
| Before, at a steady 6,000 a second | 12 | 297,227 | 0 | 0 | 0.5 s |

None of these guests used vhost-net.

**Cost.** A move of a domain that is behind, or suspended with frames waiting, begins 50 ms later for each such interface. Frames that come while the old ones are queued again overtake them.
A keeper that dies in those milliseconds loses the frames that it holds.

**Not this bug.** Another run fell 8 s behind and lost 11,410 requests. At about 3,000 requests and probes a second, that is more than the TAP's 16,384 frames, so we infer that its queue was full.

**Tests.** `TestAFrameFromBeforeTheWatchIsHandedOverOnce` and a new row of `TestTheFramesReadSinceAQueueWasLastEmptyAreCounted` failed before the fix, and passed 20 runs under load.
