# The gate

**Decision.** Each copy of a VM has its own small process, the *keeper*, which holds the *gate*: the state that says whether
this copy may run. The keeper handles one event at a time and never waits for its agent, so its answer stays right however
the agent fails.

**The problem.** "One running copy" requires a source to stay stopped once it has released the VM. "Never lost" requires the source to
run the VM again if its agent dies before the release. Both must hold when the agent is killed or frozen at any instruction. The gate
is also used three times during the downtime: to pause, to release and to resume. Figures are from 32 vCPUs with light other work.

## A process of its own, with one goroutine

The gate cannot live in the agent, which may die, nor in the hypervisor, because we do not modify QEMU. So each copy has a
keeper, with a *watchdog* that resumes a paused VM that has not been released in time. The keeper does everything in turn on
one goroutine, and that is the whole argument for atomicity. A release and the watchdog cannot both win, because each is a
few lines of `gate.go`, and they run one after the other. The test adjusts the watchdog's timeout until it races with the
release on whatever machine it runs on, and requires 100 wins for each side.

We noticed three things only when we wrote the test cases:

- **A new agent's connection takes precedence over the old agent's unread requests.** Otherwise the new agent is told `staged`, and
  then a `resume` that the dead one left in the socket makes that untrue.
- **The keeper may never wait for its agent.** On a stream socket, handing 350 kB of device state to a frozen agent
  would block the watchdog that exists for that very case. Messages are datagrams that are sent without waiting, and
  device state goes as a file.
- **The gate opens before the hypervisor is told.** If the answer is lost, the VM may be running, and the gate must not claim
  that it is stopped. At first a slow answer to `resume` was an error, and the agent destroyed the copy: a hypervisor stopped
  for two seconds would have cost the VM its last copy. Now the keeper repeats `resume` until the VM runs.

## Pausing is a message, and stalling is a signal

SIGSTOP stops a process in 0.1 ms, but anybody's SIGCONT undoes it, and thawing a frozen host sends one to everything. So
Ferry pauses a VM through its hypervisor: a message to the stand-in, `stop` to QEMU. Throttling does use SIGSTOP and SIGCONT,
since there a stray signal only cuts one stall short. After each stall, the VM runs for a time in proportion to how long the
stall really lasted. A keeper that wakes late therefore never slows a VM by more than was asked: with a slowdown of 0.7
requested, VMs lost 0.68 to 0.69.

## What it costs

We ran `go test -bench Pause ./internal/vm/keeper` on a VM writing 900 MB/s. Each step starts after 3 ms of sleep, as it does
in a move; back to back they would look far better than they are. The table gives medians in µs, as the agent sees them.

| | pause | release | resume |
| --- | --- | --- | --- |
| First version | 432 | 197 | 432 |
| The stand-in kept clear of Go's scheduler (`stand-in.md`) | 297 to 310 | 162 to 164 | 319 to 324 |
| And whoever waits for an answer spins for up to 400 µs | 227 to 242 | 102 to 112 | 223 to 244 |

We had aimed at 100 µs each, and missed. On this virtual machine it takes about 80 µs to wake an idle core, and a pause
must wake two. About half of each figure is outside the silence. The keeper ran at real-time priority for these figures.

A keeper and a stand-in are both the `ferry` binary, executed again. They take over in a package's `init`, when 203 of its 316 packages
have been set up, which took 5 ms of the 24 ms that all of them did (one run, on a busy machine). It also means that any
test binary can launch a real keeper. From a test binary, a staged copy is ready in 7.7 ms.
