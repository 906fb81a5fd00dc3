# Bug 79: a finished disk request waits for a stuck one

**State:** fixed, from Ferry's side. The fault is in QEMU, and delayed a request without losing it.

**How it showed.** `TestWaitingForAPauseDoesNotStopTheGuestsOtherRequests` failed once in 6 runs, in its set-up. With one write stuck in the storage, the guest's reads stopped until that write ended.
The guest had a read and the write in flight. The keeper had only the write, and its socket was empty both ways.

**Cause.** In QEMU's NBD client (`block/nbd.c`), one request at a time holds `receive_mutex` while it waits for the header of the next reply. A request that has had its reply takes that mutex once more, to wake the others.
If a later request has taken it meanwhile, the finished one waits until the keeper sends another header, for any request. QEMU has mended that in its commit cd3be3bd96c0, which most hosts do not have.

**The fix.** The keeper sends that header itself (`disk/nudge.go`). It now uses structured replies, which may come in several parts. When a reply has been the last for 2 ms and another request is open, the keeper
sends 16 parts of that request's reply that change nothing, one for each request that can be in line for the mutex. For a write each is empty. For a read each says that the first byte is zero, and the last part overwrites that.

We did not make a read through the flusher's connection, as first proposed. It would need the storage, which is stuck, and one of QEMU's 16 slots.

**Cost.** A finished request can still wait up to 4 ms. On storage slower than 2 ms, a reply is followed by up to 512 more bytes on a local socket. These parts bend NBD's specification, which allows a write no hole, and a read no overlap.
QEMU 7.2 accepts them in the tests. So does the source of a QEMU that has the mend, which we have read and not run. A QEMU that refused them would fail the test below. Older keepers send no such parts.

**Tests.** `TestAnAnsweredRequestDoesNotWaitForAStuckOne` has the storage finish a write while a later read is stuck. `TestASlowRequestIsNudgedAndStillGetsItsOwnAnswer` checks what the keeper sends.
An independent review found no fault, and added `TestAGuestsDataSurviveANewKeeperAndItsNudges`, in which a guest checks its data on slow storage, after its keeper has been replaced.
