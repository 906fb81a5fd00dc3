# Bug 690: a staged copy or a spare gets a running VM killed

Fixed, within the limits at the end. An independent review of the core found it.

A destination with 1,600 MiB ran a VM of 800 MiB, and took a copy of 512 MiB. Other programs then took 450 MiB. The kernel killed the staged hypervisor, and 30 ms later the VM. With a spare, it killed the VM and the agent.

## The cause

[Bug 14's fix](bug-14-keeper-kills-vm.md) made a staged hypervisor the kernel's first victim. But the copy's pages are in a memfd that the agent and the keeper hold too, so that kill frees almost nothing.
A spare and a staged domain had no first victim at all.

## The fix

Each staged copy and each spare has a *guard* (`vm/oom`), a process that holds the memfd. The guard's child, its *bait*, never runs and has an `oom_score_adj` of 1000. The guard traces the bait, which therefore
stops as it exits. The kernel picks no other victim meanwhile, for up to two seconds, and the guard punches the file. Its code is locked in memory, since it can get none.

- The guard and the agent race for one token, an eventfd. The agent takes it just before the commit. If the guard was first, the copy is discarded and the source keeps the VM. So no guest runs on punched memory.
- A guard lasts as long as the copy's keeper, even if its agent dies. It holds a lock on the memfd, and the next agent makes a spare of that memory only once it has the lock.
- The agent replaces a guard that is killed, after 100 ms, and gives the next one the same token (`TestAGuardThatIsKilledIsReplaced`).
- A staged domain's memory moves into its QEMU, so the agent makes that QEMU a first victim until the commit.

| Tried | Result |
| --- | --- |
| Watching `MemAvailable` | Not built. It is a race, and it sees no cgroup's limit. |
| Only a victim holds the memfd | Not built. The agent must write to the file. |
| A guard with only its bait and ballast | A `pwrite` that waits for memory holds the lock that the punch needs, so the guard first gives back some ballast. Four writers used that up in 3 runs of 20. They now stop once the token is gone, and 0 runs of 40 failed. |
| Freeing the copy when its agent dies | It cost the spare that a restart leaves, and `TestACopyOutlivesItsAttempt` failed. |
| Ending the guard as the copy is discarded | A program that took 600 MiB at once got the VM killed in one run of two, before the memory was free. The agent now frees the memory first, and 10 runs of 10 passed. No test of the project's shows this order. |

## What it costs

Two processes for each staged copy or spare, and ballast of a 32nd of its size, up to 32 MiB. One more system call in the pause, and one for each write to a staged domain. A host that runs out of memory may lose all its staged copies.

## What is left

- A copy of less than 64 MiB has no guard. Nor has one whose guard may not trace, which the agent logs, or whose guard and agent are both dead.
- If other programs take the ballast before a waiting write has ended, the guard is stuck, and the kernel picks another victim after two seconds.
- It was tested in memory cgroups, and never on a whole host that ran out. The domain's test kills the bait itself.

## Tests

`oom.TestAHostThatRunsOutOfMemoryLosesOnlyTheCopy` uses the real OOM killer. It fails if the guard frees nothing, but passed 10 times of 10 when the bait did not stop at its exit, so it does not show that the stop is needed.
`outofmemory_test.go` in `internal/agent`, and `TestAStagedDomainGivesWayWhenItsHostRunsOutOfMemory`, cover the agent's part.

## An option that was not tried

An `oom_score_adj` of -999 for every running hypervisor would have the kernel choose it last. The test machine does not let even root lower a score, so the change could not be tested, and was not made.
It would also have the kernel end libvirtd and the host's other daemons before any VM, which an operator should choose.
