# Bug 990: a guard needs memory, and a running VM is killed

Fixed. The gate found it: `oom.TestAHostThatRunsOutOfMemoryLosesOnlyTheCopy` failed once, with its running VM killed. It is a hole in [bug 690's fix](bug-690-a-staged-copy-gets-a-vm-killed.md).

## How it showed

On a quiet machine the test passed 300 runs of 300. With 16 at once on a busy machine, it failed in 4 of 1,500.
A script read `/proc` in the cgroups that were still full 1.2 s after their first kill. In the five that were examined, the bait had stopped at its exit, as it should. But the guard still had all its ballast, and its main thread was spinning in the kernel.
So the guard was waiting for memory before it had freed any. After two seconds the kernel gives up on the bait, and kills the VM.

## The cause

The guard locked the pages that a rehearsal of its work had touched. But it made ordinary system calls, which return through Go's runtime. A busy machine takes paths there that the rehearsal did not: a preemption, its signal, or a
wait for a processor. Any of these may touch a new page. Which of them it was in these runs was not traced.

## The fix

From the moment that the bait becomes the first victim, the guard never enters the runtime (`vm/oom/watch.go`). Its functions check no stack, and its system calls are raw. It ignores the two signals that it would get, and collects no garbage.

The test is unchanged. It then passed 2,000 runs of 2,000, 16 at once on the same busy machine.

## What it costs

The runtime takes the waiting thread for a running one, so its monitor wakes a hundred times a second. That measured 0.3% of a core for each staged copy or spare.
