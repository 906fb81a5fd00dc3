# Bug 27: a deaf domain holds much memory, and a domain's pause can be long or lose frames

**State:** fixed in part. A libvirtd that fails in the pause can still prolong it. Storage that stalls is a limit, which [the promise of `max_silence`](../docs/promises.md#libvirts-domains) states.

**Fixed.** The dry run missed a domain of the same name on the destination. It now names that, and one of the same UUID. `TestTheDryRunNamesAClashOfNames` shows it. It costs nothing.

**Fixed: a domain that read no frames could hold 1 GiB in each queue.** Its TAP's queues have room for the 16,384 frames of a pause at all times, and a frame could have 64 KiB.
The keeper now lowers the TAP's `gso_max_size`, so the kernel cuts larger frames than 4 KiB to the MTU before it queues them. A full queue holds at most 64 MiB, or 16,384 frames of a larger MTU.
`TestADeafDomainHoldsLittleOfItsHostsMemory` fills a real TAP, and counts.

Widening the queues only for a move was tried first, and given up: the kernel stops a device while it changes the length, and 20 changes lost 3,005 of 133,394 frames, against none without.
The forwarder cannot bound the bytes, since it never learns that a guest has read a frame.

It costs speed. A domain on a tenant's network gets up to 45 frames where it got one, so it can receive less; that has not been measured under KVM. And a pause has room for 16,384 frames of the MTU in each queue,
as for Ferry's own guests, and no longer for as many large ones.

**Fixed: a pause that was called off lost the frames that QEMU had swallowed,** one or two of each queue. Before it lets the guest run again, the keeper now empties the queues, and fills them again with those frames first
(`Backlog.PutBack`). It does so only if it has counted QEMU's reads, and so only with vhost-net. A frame that arrives in that moment can overtake those that wait.
`TestAPauseThatIsCalledOffLosesNoFrame` shows it on a real TAP. The test plays QEMU and its counter, and no test has tried it with vhost-net.
Those frames are still lost if the keeper dies in the pause, since only it had a copy, or if QEMU resumes the guest by itself.

**Narrowed: storage that stalls stretches the pause,** to a minute when an NFS server restarts. QEMU flushes its disks and changes their locks in the pause, and hears nobody meanwhile.
The agent now tests a lock of each image ten times a second, and reads nothing of QEMU's stream once a test has waited for 200 ms (`vm/domain/stall.go`). So QEMU does not come to the pause, the guest runs on, and
no copying is lost. `TestADomainIsNotPausedWhileItsStorageIsStalled` and `TestTheStreamWaitsForStalledStorageUntilThePause` show it, though not on NFS. It costs those tests, and the first comes before any of the stream.

An independent review found that this held for only three seconds of the first pass. The source then took its path for dead, and the planning of the next attempt held the guest up, as below. The wait for storage is
now not counted against the path, and the first of those tests stalls for five seconds. By reading, it found no fault in the cutting of frames or in `PutBack`.

**Fixed: a move that was planned during a stall held the guest up.** The plan and the keeper ask libvirt whether it would move the domain, and QEMU then looks at each image while it holds its main lock. Each now first tests the images'
locks itself, and asks only once the storage has answered (`vm/libvirt/stall.go`). `TestAMoveThatIsPlannedWhileItsStorageIsStalledHoldsNoGuestUp` shows it. An attempt fails after 20 s of that wait, and is tried again.
The controller still takes a wait in the first pass for a crawl, and may try another destination. That costs the copying, and no longer the guest.

**A limit: a stall that begins after the last test.** The destination may not run until the source's writes are on the storage and its locks are free, so a pause must use the storage. It cannot be called off meanwhile: QEMU waits for the storage in a system call while it holds its main lock, so it obeys no command, and
no vCPU can run. Ferry's own last look at the paths, for [bug 19](bug-19-a-domains-disks.md), waits for the storage too. Nothing can foresee a stall. Block devices and network disks are not tested at all. `TestStorageThatStallsInThePauseKeepsADomainPausedOnlyUntilItAnswers` asserts the limit.

**Fixed on hosts with no lock manager: a source's libvirtd that died in the pause** kept the guest paused. The keeper now cancels the migration at QEMU's monitor, and resumes a guest that has been sent (`vm/domain/monitor.go`).
It does so only behind an open gate, once the attempt has failed and can no longer be released, which is where it already ran the guest for a moment for [bug 71](bug-71-a-command-after-libvirtd-restarts.md). It must be able to read `qemu.conf`,
and find no `lock_manager` there. `TestASentDomainRunsAgainWithoutLibvirtUnlessItHasLeases` and the second half of `TestALibvirtThatFreezesOrDiesInThePauseKeepsNoDomainPaused` show it.

**An independent tester found** that such a guest could be listed as `suspended` for good. The next libvirtd takes it for paused until it has asked QEMU, and sends no event then. A keeper now asks libvirt again each second
while it takes its guest for suspended: `TestADomainThatRunsAgainWithoutLibvirtIsNotListedAsSuspended`. The tester also killed the source's libvirtd at random moments of 50 moves, and with the keeper while the domain was in doubt, and found no second copy and no lost guest.
`ferry recover --resume` still reports a failure while libvirtd is away, although the guest then runs.

**Open: any other libvirtd that dies or freezes in the pause.** One that is frozen holds QEMU's only monitor, so nobody else can command QEMU; the first half of that test expects the bug. One with a lock manager gives up a paused
domain's leases in `virtlockd` or sanlock, and only libvirt takes them again. On the destination, the next libvirtd kills a QEMU whose job was open, so a guest that had been resumed without it would be lost.
