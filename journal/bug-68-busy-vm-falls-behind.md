# Bug 68: a busy VM falls behind during its move

**State:** fixed. The case that first showed it has not been played again on a quiet machine with 32 cores.

**How it showed.** A stand-in of 4 GiB took 45,000 requests a second on 32 quiet cores, and lost 66,000 to 91,000 of them in two moves, because its port was full. There was no fault, and the VM was not
throttled. The report gave a silence of 25 ms, since it measured only the gaps between replies.

**Cause.** Nothing in a move watched whether its VM kept up with its traffic. The stand-in has one serving thread, and three quarters of its time goes to the reply's way through the lab's network, which the kernel does inside its write.
On a shared machine a request took it 22 to 29 µs, so 45,000 a second filled its core, and it lost requests before any move had begun. On a quiet one it has little to spare.
A profile of that thread during a copy at 0.5 Gb/s was the same as before it, but for 0.5% spent on the copy's own packets. What a copy at 10 Gb/s adds was not traced, because four cores cannot copy so fast. The throttle was a second cause: it stalled a VM whatever its traffic.

**The fix** does not depend on what the copy takes from the VM.

- The source's agent watches the VM's port. Once frames have been waiting for 50 ms, the copy drops to a fiftieth of its path until the port is empty (`agent/source/backlog.go`). It gives way for at most twice as long as it copies, and 0.5 s more.
  A VM that needs more is deaf or overloaded without the copy, which then ignores the next 10 s of backlog. A QEMU guest's frames reach its port when it is 1,024 behind on a queue. For a libvirt domain the agent watches the TAPs that are on a tenant's network.
- A keeper puts off the next stall once frames have been waiting for 10 ms, until the guest has taken them all.
- The judge holds each request of each client to `max_silence`, and reports the longest wait.

An independent review found three faults in the first fix, which are mended. A VM that caught up once a second could slow its copy fourteen times. The controller took a second of giving way for a slow path,
and blamed the destination. And the frames that Ferry itself holds before a pause passed for a backlog, so that a slowed pass could outlast the hold.

**What it cost.** The copy of a VM that it slows takes up to three times as long, and no forecast allows for that. A VM that can converge only by falling behind its traffic is no longer moved. Nor is a guest throttled that has stopped taking its frames.
Keepers of 0.1.0 throttle as before.

**Tests.** `TestADomainsCopyGivesWayToItsFrames`, `backlog_test.go` in `internal/agent/source` and in `internal/vm/keeper`, and `TestAVMThatFallsBehindInItsMoveBreaksItsMaxSilence` in `internal/lab/judge`.
