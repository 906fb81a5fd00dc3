# Bug 140: a guest is shown more of a grown raw image than its copy can serve

**State:** fixed.

**How it showed.** It was reported as a suspicion, and then reproduced. A raw image was grown under a running guest, and a move was begun and aborted. The guest looked at its disk afresh, as a reboot would, and found the new size.
Its first write to the new part stopped it, with "File too large". When the next move began, that write and later reads there failed in the guest. No confirmed write was lost.
By reading, a block device would have taken such writes, and the guest would have been unable to read them during a move.

**Cause.** A copy notes its image's size as it starts. The keeper serves that much, and QEMU may make no file longer. But QEMU measured the image again each time that it took the direct path.

**Fix.** QEMU is told the copy's size when it takes that path (`vm/qemu/disk.go`). The guest can see the new size after its next move or start, whose copy serves all of it.

**Cost.** None is known. A guest whose keeper is older keeps the fault until it moves. Only QEMU 7.2 has been tested.

**Test.** `TestAGuestIsShownAGrownImageOnlyByACopyThatCanServeIt`.

**Checked.** An independent review also grew a loop device, and files of odd sizes, through two aborted moves and a completed one. The guest saw the new size only after that, and could always write its last sector.
