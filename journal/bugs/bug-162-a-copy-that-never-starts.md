# Bug 162: a destination's copy of a guest never finishes starting

**State:** fixed. We found and removed a deadlock with just this symptom. The one failure in CI left no stacks, so we cannot prove that it was the same. Any other cause now costs 15 s, and logs where it waited.

**How it showed.** CI found it, in `TestFaultsWithLinuxGuests/freeze-all_source` with seed 982868194. A move with no fault of its own sent nothing for 30 s, and was aborted at its deadline. The VM ran on, and no request was lost.
The destination's keeper had begun `qemu.Start`, and never reported the copy as staged. About 4,200 more moves, and 5,117 launches by an independent review, did not repeat it.

**Cause.** None of those runs sent signals, and that test does: it freezes and thaws whole hosts. Go starts a child with `vfork`, and with `SysProcAttr.Ptrace` the child asks to be traced just before its exec.
Any signal between the two, even SIGCONT, stops the child for its tracer. The tracer is the keeper's thread that waits in `vfork` for the exec, so both wait for ever.
With a SIGCONT about every 70 µs, each of three loops hung within 108 launches in all. The new log showed the keeper in `kernel_clone`, and its child in `ptrace_stop` on the way out of `ptrace`.

Our earlier guesses were the NBD handshake and a lost greeting from QEMU's monitor. Reading found nothing in either.

| Option | Result |
| --- | --- |
| Block signals around the fork | Not built. SIGSTOP cannot be blocked. |
| Start Ferry's own binary, and trace it across its exec | Not built. It takes about 5 ms, and has several threads. |
| **Start `/bin/sh`, seize it, and then let it exec QEMU** (`vm/qemu/launcher.go`) | Chosen. None of 227 launches hung under the same signals. Three failed in another way, which is [bug 188](bug-188-sigcont-overwrites-errno.md). |

**The class.** Nothing but the move's deadline bounded a launch, or the source's wait for it. Package `move/limits` now lists the limit of each step. A staged launch gets 15 s. The agent then logs the kernel's stacks of the keeper
and the hypervisor, and the keeper's goroutines, and kills the copy. The controller tries again. QEMU's first command had the opposite fault: it was given 2 s, although QEMU answers it only after building the whole machine. It now shares the launch's limit.

**Tests.** `keeper.TestNoSignalSpoilsTheStartOfQEMU` failed three times of three before, once by this hang and twice by bug 188. `TestAQEMUThatNeverGreetsIsGivenUpAndTheMoveIsTriedAgain` is in `test`.
