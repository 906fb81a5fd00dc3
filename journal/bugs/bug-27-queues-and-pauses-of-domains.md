# Bug 27: a deaf domain holds much memory, and a domain's pause can be long or lose frames

**State:** fixed in part. A libvirtd that fails in the pause can still prolong it. Storage that stalls is a limit, which [the promise of `max_silence`](../../docs/promises.md#libvirts-domains) states.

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
no vCPU can run. Ferry's own last look at the paths, for [bug 19](bug-19-a-domains-disks.md), waits for the storage too. Nothing can foresee a stall. `TestStorageThatStallsInThePauseKeepsNoDomainPaused` had been turned round to require that, and has its mark back.

A review of the stated limits saw that block devices were not tested at all. Each is now read past the cache, as often as an image's lock is tested. `TestARoundFirstAsksEveryOtherImageAndDeviceOfQEMU` shows that the read reaches the device, and no test stalls one under a guest.
A network disk is still not tested. Only QEMU has its connection, and the monitor's `qemu-io` either waits in the main loop, which would stop the guest, or does not say when it has finished.

**Fixed on hosts with no lock manager: a source's libvirtd that died in the pause** kept the guest paused. The keeper now cancels the migration at QEMU's monitor, and resumes a guest that has been sent (`vm/domain/monitor.go`).
It does so only behind an open gate, once the attempt has failed and can no longer be released, which is where it already ran the guest for a moment for [bug 71](bug-71-a-command-after-libvirtd-restarts.md). It must be able to read `qemu.conf`,
and find no `lock_manager` there. `TestASentDomainRunsAgainWithoutLibvirtUnlessItHasLeases` and the second half of `TestALibvirtThatFreezesOrDiesInThePauseKeepsNoDomainPaused` show it.

**An independent review found** that such a guest could be listed as `suspended` for good. The next libvirtd takes it for paused until it has asked QEMU, and sends no event then. A keeper now asks libvirt again each second
while it takes its guest for suspended: `TestADomainThatRunsAgainWithoutLibvirtIsNotListedAsSuspended`. The review also killed the source's libvirtd at random moments of 50 moves, and with the keeper while the domain was in doubt, and found no second copy and no lost guest.
`ferry recover --resume` reported a failure while libvirtd was away, which was [K23](bug-k23-a-recovery-without-libvirtd.md).

**Fixed on those hosts too: a destination's libvirtd that died after the commit.** We had held that the next libvirtd would kill a guest that was resumed without it. But a commit ends libvirt's job first,
so the keeper now resumes the guest at the monitor. The last part of that test shows it.

**Open: a libvirtd that freezes in the pause, or dies there with a lock manager.** The first part of that test expects the bug. No design removes either through the interfaces that QEMU and libvirt support:

- A guest that waits at the switchover, or has been sent or loaded, runs only on a command at a monitor. A QEMU has just the monitors of its command line, each serves one client, and the frozen libvirtd is that client.
  A second monitor would change the definition, and a running source could not get it.
- A lock manager releases a paused domain's leases, and only libvirt takes them again. Running the guest without them gives up the exclusion that the operator has asked for.

That is no proof against every design, so the bug stays open. These would get round a freeze, and none was tried:

| Option | Why it was not built |
| --- | --- |
| Kill a libvirtd that does not answer | A pause allows it tens of milliseconds, in which a busy one looks frozen. Its death ends every job of the host, and on a destination the only copy that may run. |
| Write into its connection to the monitor | QEMU's answers would reach libvirtd, which gives up a monitor that says what it has not asked for. |
| Start QEMU's debugger stub before each pause, which passes on monitor commands | It opens a debugger on every tenant's guest, and takes the place of an operator's. The keeper also learns of a pause only from libvirtd. |
| Start the migration at the monitor, without the wait at the switchover, and never let it complete | Closing the stream would then resume the source with no command. It is the most promising, but replaces the seal and libvirt's job, and does nothing for a destination. |
