# Bug 27: a deaf domain holds much memory, and a domain's pause can be long or lose frames

**State:** fixed in part.

**Fixed.** The dry run missed a domain of the same name on the destination. It now names that, and one of the same UUID. `TestTheDryRunNamesAClashOfNames` shows it. It costs nothing.

**Open: a domain that reads no frames can hold 1 GiB in each queue.** Its TAP's queues have room for the 16,384 frames of a pause at all times.
Widening them only for a move was tried on a bare TAP, and given up: the kernel stops a device while it changes the length, and 20 changes lost 3,005 of 133,394 frames, against none without.
Every move would then lose packets. The fix left to try is for the forwarder to bound the bytes that wait outside a move. `TestADeafDomainHoldsLittleOfItsHostsMemory` expects the bug.

**Open: storage that stalls stretches the pause,** to a minute when an NFS server restarts. QEMU changes its locks in the pause, and hears nobody meanwhile. No full fix is known.
It could be narrowed by testing a lock after each pass, and holding the stream back while that test hangs. `TestStorageThatStallsKeepsNoDomainPaused` expects the bug.

**Open: a pause that is called off loses the frames that QEMU has swallowed,** one or two of each queue, and nothing counts them. Since [bug 18](bug-18-commands-in-a-move.md) the keeper itself calls off a pause that
has been sent whole, so it could first queue those frames again. That has not been tried. `TestAPauseThatIsCalledOffLosesNoFrame` expects the bug.
