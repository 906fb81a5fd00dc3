# Bug 765: a copy that reuses a spare loses its guard with its agent

Fixed. An independent review of [bug 690's fix](bug-690-a-staged-copy-gets-a-vm-killed.md) found it.

A prepared copy was staged again from its spare, the destination's agent stopped, and the host ran out of memory. The kernel killed a resident VM in four runs of seven.

A guard was told once, as it started, which keeper it must last for. The spare's guard knew the first copy's keeper, which had ended, or none. So it ended with the agent.

The agent now sends the guard each new keeper's pidfd (`Guard.Follow`), for a first copy too. A new guard for each copy was considered. But a file admits one guard at a time, so the memory would have had none while that started.
The fix costs a socket in place of a pipe.

`TestACopyThatBeganAsASpareGivesWayWithoutItsAgent` failed without the fix, and passed 20 runs beside a lab. The review's case passed three runs of three.

`TestAHostThatRunsOutOfMemoryLosesOnlyTheCopy` was skipped under cgroups of version 2. It now makes its cgroup under the nearest ancestor that has the memory controller, and passed five runs on an emulated machine with only version 2.
