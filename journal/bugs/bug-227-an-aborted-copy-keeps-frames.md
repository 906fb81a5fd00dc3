# Bug 227: an aborted move loses the frames that wait in its staged port

Fixed. A destination's port takes no frame until its copy is committed.

## The problem

`TestMovesNeitherLoseNorDoubleAMulticast` lost 2,257 of 26,644 frames once, on a loaded machine. With eight runs at a time on four cores, one of nine lost 44.
No counter of the forwarder showed a drop, and nor did `/proc/net/softnet_stat`. That ruled out the first two guesses: the hop limit, and a full backlog in the kernel.

A staged port queued every frame that came from the source. That assumed that the source sends the VM's frames there only once the VM has left it.
But a frame can be delayed from the time when the VM last ran on the destination. If the move was then aborted, its port closed with that frame in it.
The flaw is old. It showed once the lab's switches carried busy senders' packets on another core, which may be late by more than one of the test's moves.

## The first fix

`Port.Close` wrote a staged port's frames back into its TAP, and they followed the route. The test then passed 24 times of 24, with six runs at a time on four cores. Five of their aborted ports had frames.
`TestAnAbortedCopyGivesItsFramesBack` got none of its 100 frames before the fix.

Marking each frame with its move was only considered: the frames would no longer be plain VXLAN.

That covered the frames that were still in one of Ferry's own TAPs. It did not cover a domain, whose TAP ends with its QEMU.

## The second fix

We first meant to borrow the queues of a staged domain's TAP. But its QEMU exits by itself when its stream breaks, and swallows a frame of each queue before that.
Reading the handover showed that the port had no need to open so early: a source redirects only after it has heard of the commit.

So the destination opens its port just before it says `Committed`. Until then a delayed frame follows the route back to the source, where the VM runs or its frames wait.
An aborted copy of any kind thus holds no frame, and the first fix is deleted. The pause gains four updates of eBPF tables for each interface, which we did not time.

`TestADestinationTakesNoFrameBeforeItsCommit` in `agent` failed before. No test delays real frames around a real domain's abort.

## The lab delayed the frames

`TestMovesUnderLoadLoseNothing` aborts no move, and once lost 2 frames. That was not repeated in over 40 runs, so its cause is inferred. The lab took a host that handed over
a port's frames for a busy VM, and queued them for another core. A hand-over in that test has up to 16,385 frames, and the machine's `netdev_max_backlog` was 16,384. One core had dropped exactly 2 packets since boot.

A hand-over now lowers the TTL as a redirect does, and the lab leaves such packets on the core that sends them. With three runs at a time on three cores, for 70 s:

| | Each core's longest backlog, read every 3 ms | Reordered frames in a run |
| --- | --- | --- |
| Before | 5,034, 5,701 and 7,183 | 14,852 to 18,628, in four runs |
| After | 102, 426 and 2,341 | 0, in two runs |
