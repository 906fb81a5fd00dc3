# Bug 227: an aborted move loses the frames that wait in its staged port

Fixed. When a staged copy's port closes, it hands its frames over to the VM, as a source's port does.

## The problem

`TestMovesNeitherLoseNorDoubleAMulticast` lost 2,257 of 26,644 frames once, on a loaded machine. With eight runs at a time on four cores, one of nine lost 44.
No counter of the forwarder showed a drop, and nor did `/proc/net/softnet_stat`. That ruled out the first two guesses: the hop limit, and a full backlog in the kernel.

A staged port queues every frame that comes from the source. That assumes that the source sends the VM's frames there only once the VM has left it.
But a frame can be delayed from the time when the VM last ran on the destination. If the move was then aborted, its port closed with that frame in it.
The flaw is old. It showed once the lab's switches carried busy senders' packets on another core, which may be late by more than one of the test's moves.

## The fix

`Port.Close` writes a staged port's frames back into its TAP, and they follow the route. The test then passed 24 times of 24, with six runs at a time on four cores. Five of their aborted ports had frames.
`TestAnAbortedCopyGivesItsFramesBack` got none of its 100 frames before the fix.

Marking each frame with its move was only considered: the frames would no longer be plain VXLAN.

The fix covers the frames that are still in one of Ferry's own TAPs. It does not cover a domain, whose TAP ends with its QEMU. A frame would have to be delayed for as long as it takes to start one.
