# Bug 517: a keeper's death ends a guest whose storage never failed

Fixed, and with it the rest of [bug 14](bug-14-keeper-kills-vm.md). The code with which a new keeper killed its guest is gone.

An independent review of the core of a move found it. A guest had 640 small reads queued on slow, healthy storage, and its keeper was killed in the pause. The next keeper ended the guest.

## The cause

QEMU 7.2 may write a block whose read has failed, so a keeper lists those blocks for the next. The list held 500, since we thought that a pause returns only the 16 requests at the keeper.
But QEMU drains the guest's whole queue as it stops. A keeper that inherited a full list killed QEMU. So did one whose predecessor had died in a call that could still land.

## The fix

| The next keeper finds | It now does this |
| --- | --- |
| up to 65,536 unread blocks | It returns the next write of each, as it did for 500. |
| a full list, such as that of an earlier release | It returns every write to QEMU once, until the disk is on the direct path. QEMU then reads the block again. |
| a discard under way on NFS, or any write on another network file system | It keeps the guest, and answers no request that could overtake that call. The VM is in `disk-error`, and the error names a file with which the operator says that the server has finished. |

On the direct path only discards wait. QEMU writes nothing in the range of a discard that it has no answer to.

| Not built | Why |
| --- | --- |
| Drop a block from the list once it has been read again | A single pause could still fill the list. |
| Ignore discards on NFS | Every thin image there would grow for ever, to spare an operator a rare command. It does nothing for writes to SMB. |
| Go on after some minutes | No time proves that a frozen server has dropped a call. |

## What it costs

A guest in the last row waits for an operator, and cannot move meanwhile. In the second row, each new write stops the guest for a moment.

## The tests

- `TestAWriteFailsWithItsReadUnderTheNextKeeperToo` now returns 2,000 reads. It used to require the takeover to fail after 501.
- `TestEachWriteIsReturnedOnceIfTheListOfUnreadBlocksWasFull` covers the second row.
- `TestAGuestWaitsWhileADeadKeepersDiscardCouldStillLand` replaces a test that required the guest's death. It still requires that nothing overtakes the call. It only tells the keeper that its storage is NFS.
