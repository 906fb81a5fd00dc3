# Bug 68: a busy VM falls behind during its move

**State:** fixed in part. The case that first showed it has not been traced, and the judge still cannot see a VM that falls behind.

**How it showed.** A stand-in of 4 GiB took 45,000 requests a second on 32 quiet cores, and lost 66,000 to 91,000 of them in two moves, because its port was full. There was no fault, and the VM was not
throttled. The report gave a silence of 25 ms, since it measures only the gaps between replies.

**The attempt to trace it.** On four cores that case lost nothing, at 45,000, 60,000 or 90,000 requests a second, nor with a link that the copy filled. There the copy ran at about half the link's rate.
At 90,000, the stand-in's one serving thread used 0.95 of a core before the move and 0.81 during it. Three quarters of that was the reply's whole way through the lab's network, which the kernel does inside the
stand-in's write. No cost of tracking stood out. So the thread is near its limit in any case, but what pushes it over on a larger machine is not known.

**A second cause, which is fixed.** The throttle stalled a VM whatever its traffic. A stand-in that wrote 400 MB/s on a link of 1 Gb/s, under 45,000 requests a second, lost 30,726 of them. A keeper now puts off
the next stall once frames have been waiting for 10 ms, until the guest has taken them all. In that scenario nothing is lost now, and the move is aborted. At 160 MB/s it commits, and loses nothing.

**What is left to try.** Profile the first case on a quiet machine with many cores. Have the agent watch the port's backlog, and ease the copy. Have the judge measure how long each request waits.

**What it cost.** A VM that can converge only by falling behind its traffic is no longer moved. Nor is a guest throttled that has stopped taking its frames. Keepers of 0.1.0 throttle as before.

**Tests.** `internal/vm/keeper/backlog_test.go`. `TestAVMThatFallsBehindInItsMoveBreaksItsMaxSilence`, in `internal/lab/judge`, is expected to fail. It shows only the judge's part: no deterministic test shows the first case.
