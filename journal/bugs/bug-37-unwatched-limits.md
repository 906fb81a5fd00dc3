# Bug 37: QEMU can grow its image without bound, and three smaller gaps

**State:** fixed.

An independent review found four gaps by reading.

| Gap | State |
| --- | --- |
| Nothing watched `ferry-sum0`. Turning its offload on let guests forge, and deleting it dropped their traffic. | Fixed. The agent undoes either within 2 s. |
| Input to a console left no event if the first call said that it continued a session. | Fixed. The leader believes that only of a session that it has recorded. |
| A guest that has broken into its QEMU could grow its image without bound, and a full export stops every guest. | Fixed. QEMU has `RLIMIT_FSIZE` at the image's largest size, as on the served path. Its filter refuses what takes room past that limit: `fallocate` that keeps the size or inserts a range, the ioctls that reserve space, and a new io_uring. The keeper allocates no further for it. A QEMU of 0.1.0 gets this when its VM moves. |
| The place of a large frame's checksum was left to the kernel. That was tested on Linux 6.12 and 7.3, and Ferry supports 6.7. | Fixed. Each agent sends its kernel misplaced checksums, in a namespace of their own. Unless all are stopped, it has large frames cut up before it checks them, and logs a warning. We have had no kernel that fails, so the tests force that path. |

A later review took the probe out, and then ignored its answer. Only the first failed a test, so the second test now goes by the probe.

A second review, by reading, found no honest guest that meets the image's limit.

**Cost.** An agent's first port waits about 15 ms for the probe, and guests on a kernel that fails it lose the speed of segmentation offload. One system call every 2 s on each host. A console session that outlasts a leader gets a second event.

**Tests.** `forwarder.TestTheProbeFindsAChecksumThatTheKernelDoesNotCheck`, `forwarder.TestAKernelThatIsNotProvedToCheckHasLargeFramesCutUpFirst`,
`forwarder.TestTheChecksumLinkIsMadeAgain` and `cli.TestTypingOnAConsoleLeavesAnEventWhateverTheCallerSays`. `keeper.TestQEMUCannotGrowAFileWithoutBound`, `qemu.TestNoCallTakesRoomPastTheLimitOnFiles` and `disk.TestTheKeeperAllocatesNothingPastAnImagesLargestSize`.
