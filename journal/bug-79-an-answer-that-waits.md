# Bug 79: a finished disk request waits for a stuck one

**State:** open. The fault is in QEMU, and delays a request without losing it.

**How it showed.** `TestWaitingForAPauseDoesNotStopTheGuestsOtherRequests` failed once in 6 runs, in its set-up. With one write stuck in the storage, the guest's reads stopped until that write ended.
Eight guests that repeated the step each stopped within ten tries. The guest had a read and the write in flight. The keeper had only the write, its other 15 workers were idle, and its socket was empty both ways.

**Cause.** In QEMU's NBD client (`block/nbd.c`), one request at a time holds `receive_mutex` while it waits for the header of the next reply. A request that has had its reply takes that mutex once more, to wake the others.
If a later request has taken it meanwhile, the finished one waits until the keeper sends another reply, to any request. A guest that has no other request to make waits for the slow one.
This concerns only the served path: during a move, just after a boot or a move, and on storage that is too slow for a switch.

**The fix left to try.** QEMU has mended it in its commit cd3be3bd96c0, "block/nbd: clear reply.cookie under receive_mutex", which was proposed for 10.0.15. We have read that change and not run it. The tests run on 7.2.22.
For an older QEMU, the keeper could cause another reply whenever it has answered one request while another stays at the storage, by reading a sector through the flusher's connection. That was not tried.

**Tests.** `TestAnAnsweredRequestDoesNotWaitForAStuckOne` is marked as expected to fail. It has the storage finish a write while a later read is stuck. The guest hears of the write only when another read is answered.
A write's reply has no data, so the order inside QEMU is always the same. With a QEMU that has the mend, the bug should not show, and the mark must go.
