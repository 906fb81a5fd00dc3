# Bug 68: a busy VM falls behind during its move

**State:** fixed in part. The case that first showed it still loses requests.

**How it showed.** A stand-in of 4 GiB took 45,000 requests a second on 32 quiet cores, and lost 66,000 to 91,000 of them in two moves, because its port was full. There was no fault, and the VM was not
throttled. The report gave a silence of 25 ms, since it measured only the gaps between replies.

**Cause.** Nothing in a move watches whether its VM keeps up with its traffic. The stand-in has one serving thread, and three quarters of its time goes to the reply's way through the lab's network, which the kernel does inside its write.
On a shared machine a request took it 22 to 29 µs, so 45,000 a second filled its core, and it lost requests before any move had begun. On a quiet one it has little to spare.
A profile of that thread during a copy at 0.5 Gb/s was the same as before it, but for 0.5% spent on the copy's own packets. What a copy at 10 Gb/s adds was not traced, because four cores cannot copy so fast. The throttle was a second cause: it stalled a VM whatever its traffic.

**What is fixed.** A keeper puts off the next stall once frames have been waiting for 10 ms, until the guest has taken them all. The judge holds each request of each client to `max_silence`, and reports the longest wait.

**An attempt that failed.** The source's agent watched the VM's port. Once frames had been waiting for 50 ms, the copy dropped to a fiftieth of its path until the port was empty, for up to 1 s. On 32 quiet cores, in three runs each:

| | Requests lost | The first move took |
| --- | --- | --- |
| Release 0.1.0 | 64,189, 57,939 and 95,390 | 4.7 s |
| With a copy that gives way | 100,288, 58,705 and 117,438 | 6.0 to 7.4 s |

The VM still came to its pause with a full port. An independent review also found that a VM could slow its copy fourteen times, and that the controller could take giving way for a slow path. So the attempt was undone.

**The move is the cause.** In one run each on another quiet machine, after that was undone: with no move the VM lost nothing, and its longest wait was 33 ms. With the two moves it lost nothing either,
but requests waited for up to 282 ms. At 30,000 requests a second they still waited for up to 402 ms. In both runs that wait began early in a move, and not near its pause.

**The fix left to try.** Find what the move takes from the VM, by profiling its serving thread on a quiet machine. Tracking its writes goes on however slowly the copy runs, so that is the first suspect.
Then pause no VM whose port is full, and abort a move during which the port drops frames, with that reason. To play the case, give one stand-in of 4 GiB `dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.1}` and that traffic, and move it there and back.

**What it cost.** A VM that can converge only by falling behind its traffic is no longer moved. Nor is a guest throttled that has stopped taking its frames. Keepers of 0.1.0 throttle as before.

**Tests.** `backlog_test.go` in `internal/vm/keeper`, and `TestAVMThatFallsBehindInItsMoveBreaksItsMaxSilence` in `internal/lab/judge`. In the former, `TestAMoveWaitsForAVMThatIsLosingFrames` is expected to fail.
It shows that a move goes on with a full port. What fills the port shows only on a quiet machine.
