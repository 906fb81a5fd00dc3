# Bug 68: a busy VM falls behind during its move

**State:** fixed. A move reports its port's drops and longest wait, agents keep off busy guests' cores, and the lab runs its shapers elsewhere. [Busy VMs](../busy-vms.md) has the design and the numbers. The rest of this entry is the earlier work.

**How it showed.** A stand-in of 4 GiB took 45,000 requests a second on 32 quiet cores, and lost 66,000 to 91,000 of them in two moves, because its port was full. There was no fault, and the VM was not
throttled. The report gave a silence of 25 ms, since it measured only the gaps between replies.

**Cause.** Nothing in a move watches whether its VM keeps up with its traffic. The stand-in has one serving thread, and three quarters of its time goes to the reply's way through the lab's network, which the kernel does inside its write.
On a shared machine a request took it 22 to 29 µs, so 45,000 a second filled its core, and it lost requests before any move had begun. On a quiet one it has little to spare.
What a copy adds is traced below. The throttle was a second cause: it stalled a VM whatever its traffic.

**The first fixes.** A keeper puts off the next stall once frames have been waiting for 10 ms, until the guest has taken them all. The judge holds each request of each client to `max_silence`, and reports the longest wait.

**An attempt that failed.** The source's agent watched the VM's port. Once frames had been waiting for 50 ms, the copy dropped to a fiftieth of its path until the port was empty, for up to 1 s. On 32 quiet cores, in three runs each:

| | Requests lost | The first move took |
| --- | --- | --- |
| Release 0.1.0 | 64,189, 57,939 and 95,390 | 4.7 s |
| With a copy that gives way | 100,288, 58,705 and 117,438 | 6.0 to 7.4 s |

The VM still came to its pause with a full port. By reading, that is because a VM with so little to spare needs more than a second to catch up, and the copy then went on at full speed. An independent review also found that a VM could slow its copy fourteen times, and that the controller could take giving way for a slow path. So the attempt was undone.

**The move is the cause.** In one run each on another quiet machine, after that was undone: with no move the VM lost nothing, and its longest wait was 33 ms. With the two moves it lost nothing either,
but requests waited for up to 282 ms. At 30,000 requests a second they still waited for up to 402 ms. In both runs that wait began early in a move, and not near its pause.

**What the move took from the VM.** We sampled the serving thread with `perf record -g -e cpu-clock`, at 30,000 requests a second. Tracking its writes was not the cause: page faults were under 0.1% of its time. Two things in the lab's links were:

1. **A shaper is run by whoever sends.** Once the copy fills a link, each reply sets the shaper's timer again, which moves that to the VM's CPU. That CPU then sends the pages on.
2. **Pages were steered to CPUs by flow,** and so at times to the VM's. One such second took a quarter of that CPU.

| Two runs each, on five cores | The thread's time, over that before the move | Longest wait |
| --- | --- | --- |
| The copy fills links of 4 Gb/s | +21%, +22% | 92 and 264 ms |
| A faster copy, which cannot fill links of 40 Gb/s | +3%, +3% | 35 and 25 ms |

**A change of the lab that was undone.** No real switch takes time from a VM's core. So in a scenario with such a VM, tenants' packets were given a lane beside each shaper, and pages were delivered by the CPU that sent them (commit 80169a7).
On eight cores of a shared machine:

| Requests a second | Lost without lanes | With them | Longest wait without | With them |
| --- | --- | --- | --- | --- |
| 45,000 | 90,281, 51,452 and 88,059 | 0 in eight runs | 621 to 721 ms | 27 to 131 ms |
| 30,000 | 0 in two runs | 0 in two runs | 199 and 391 ms | 5 and 9 ms |

At 45,000 the longest wait was still over `max_silence` in six of those runs. The thread then uses 80 to 95% of its core before any move, and with no move the longest waits were 15 and 19 ms.

Three smaller changes did not do. With tenants' packets in the shaper's direct queue, the thread still did a quarter more work in a move. With pages in larger packets, its CPU still had the timer. With every packet steered by flow, some were still lost on five cores.

An independent review read that change, and found the new lab less strict than the old, so it was undone:

- Only the first cause is peculiar to the lab. A real network card also gives each flow to a CPU by its hash, and that CPU may be a VM's. The change removed both causes, so its runs do not show that the first alone lost the requests.
- A tenant's packet in a lane waits behind nothing. So pages that Ferry had sent without their mark could not have delayed it, as they would in a switch.

Cuts and power cuts did stop the lanes, and a scenario with a `slow` fault had none. A lab that is as strict would run its shapers on another CPU, and change nothing else.

**What was left then.** A real host also spends time on a copy's packets, and may do so on a VM's core. A VM with nothing to spare can then fall behind, and the move does not notice. The fix left to try is to count the port's drops in the move's
outcome, and to slow the copy by a bounded share while they rise. Refusing to pause a VM whose port is full was not tried, since a hung guest with traffic would then hold up every drain.
To play the case, give one stand-in of 4 GiB `dirty: {rate: 300MB/s, pattern: zipf, working_set: 0.1}` and that traffic, and move it there and back.

**What it cost.** A VM that can converge only by falling behind its traffic is no longer moved. Nor is a guest throttled that has stopped taking its frames. Keepers of 0.1.0 throttle as before.

**Tests.** `backlog_test.go` in `internal/vm/keeper`, and `TestAVMThatFallsBehindInItsMoveBreaksItsMaxSilence` in `internal/lab/judge`. In the former, `TestAMoveWaitsForAVMThatIsLosingFrames` failed before the fix.
`test/busy_test.go` follows the drops into the outcome, and `steer_test.go` in `internal/lab/topology` checks the lab's part.

## Bug 265: the count of drops began too early

libvirt puts a new domain's TAP on its bridge, whose broadcasts the paused guest drops. Those counted as the move's, so an independent review saw 19 of 20 moves on a busy bridge warn of lost traffic.
A port now counts from when Ferry took the device (`TestAMoveCountsNoBroadcastOfTheBridgeAsLostTraffic`).
