# A domain's pause

The source streams the device state, and the destination's keeper runs the guest as soon as libvirt has begun `Finish`. That cut a domain's silence by about 40%, to 0.8 of virsh's in repeated moves and 1.1 to 1.2 in a fresh lab's first, and so **misses the mark of 0.6**.

## The problem

At a5fe861a, on QEMU 10, a guest with no operating system was silent for 40 ms under Ferry and 30 under virsh. With eight vCPUs the figures were 58 and 39.

## What each change gains

The guest has 1 GiB, uses 256 MiB and writes 20 MB/s, under emulation. A client asks it every 0.5 ms. virsh has a downtime limit of 5 ms and no TLS.
Each build had a lab of its own on six or eight AMD EPYC vCPUs, and all ran at once, each beside its own virsh. The figures are medians of 6 to 10 moves, in ms.
**Moves of one build differ by 10 ms, so a difference of under 3 ms between medians is noise.** The time of a step, from QEMU's trace, is steadier.

| Build, each adding to the last | One vCPU: Ferry, virsh | Eight: Ferry, virsh | The step that it shortens |
| --- | --- | --- | --- |
| a5fe861a, in an earlier run | 40.5, 29.9 | 57.6, 39.2 | |
| No suspects on QEMU 10 | 31.2, 27.3 | 43.8, 36.7 | 9.7 of rereading, to none |
| No needless questions | 32.5, 25.5 | 41.7, 35.8 | The release, from 16.6 to 14.1 after the stop |
| Streamed devices | 26.4, 25.5 | 41.5, 36.4 | None that we could measure |
| Last pages before their footer, in a second run | 25.5, 25.9 | 36.8, 36.1 | The load's end, from 13.3 to 10.9, and from 25.0 to 20.8 |
| The early start | 21.6, 25.5 | 30.1, 40.0 | From the commit to the start, 8.8 to 5.0, and 6.4 to 3.2 |

Ferry lost no request in any of these moves, and virsh about 45 in each.

### Rereading suspect pages

QEMU 7.2's `cpu_physical_memory_sync_dirty_bitmap` clears whole words of the dirty log, and leaves the pages writable in the emulator's TLB. Debian's patches do not change that.
In 10.0 it calls `cpu_physical_memory_dirty_bits_cleared`, which resets the TLB. We read no version in between, so all below 10 count as missing writes. The running QEMU is asked, and KVM never was suspect.
Suspects are now bits: walking them for 64 GiB takes 0.2 ms, and took 9.

### Needless questions

- The source asked for QEMU's devices after `Perform` had returned. It now asks while QEMU saves them.
- The destination's keeper asked libvirt for the domain's status after each change to its note, and the resume waited behind that. An open job makes the answer certain.
- The agent pinged the keeper a moment after that had answered the commit.

### Streaming the devices

**We expected 3.6 ms, and got nothing.** QEMU writes its stream 32 KiB at a time, and the footer of the last pages comes with the first devices. The relay waited for that footer, and only then sent the pages,
which the devices must follow. Those first 32 KiB hold all the vCPUs, which are slowest to save and to load. Streaming paid only once the pages left before their footer.

A QEMU takes device state once, so a pause that is called off after the first part costs a new attempt. No part goes ahead once half of the watchdog's time has passed.

### The early start

`Finish` saves the domain's status, asks QEMU three questions or more, and only then runs the guest. libvirt passes no command on during an arrival.

| Option | Gain | Why not |
| --- | --- | --- |
| A second monitor in the arriving XML, and `cont` before `Finish` | Timed: 4.4 and 6.1 ms | The XML stays with the domain, and follows it in any `virsh migrate`. And by libvirt's source, a libvirtd that is stopped or restarted before it has begun `Finish` ends a guest that has run. |
| The same, with a call parked on the job's connection and a hook that rewrites the phase | Considered | A frozen keeper and a restart of libvirtd would still lose the guest. |
| `Finish` before the release, with the stream's last byte as the gate | Considered | The load's success is no longer known before the commit, and a committed copy dies with the processes that hold its stream. |
| Writing `cont` into libvirt's own connection | Considered | libvirt gives the monitor up at an answer that it does not expect. |
| **QEMU's debugger stub, once `Finish` has begun** | Timed: 3.8 and 3.2 ms | Chosen. It needs no change to the XML, and nothing depends on it. |

libvirt makes the monitor's socket before it starts QEMU, so the keeper connects first, and gives the stub one end of a private socket pair. The stub has no address, and is left without a peer after the move.

**Why it adds no way to lose a guest.** The keeper waits until libvirt's status file says `finish3`. From then on, a libvirtd that is told to stop does not close the job's connection before it has answered,
and `qemuProcessRecoverMigrationIn` keeps a guest that runs. `Finish` ends QEMU after any failure, so the keeper starts no guest for which it does more than ask questions: one with leases, a macvtap, a MAC table that libvirt keeps,
trusted receive filters or a pending reboot. Filters are set up before the load, and QEMU's `cont` activates the disks whoever sends it. Ceph's lock is freed after the release, as before, and nothing waited for that.

`TestAGuestThatRunsBeforeFinishOutlastsWhateverIsKilled` has the kernel freeze libvirtd as it saves that phase, sees the guest run, and then kills or stops libvirtd, the keeper, the agent, or all three.
`TestAGuestGoesBackIfItsEarlyStartCannotOpenItsDisk` locks the image at that point. Both ran only on QEMU 7.2. The early start has not been tried with AppArmor or KVM.

**We missed the guest's agent.** A guest that runs first can make libvirt connect to that twice, and so lose it for good ([bug 1464](bugs/bug-1461-snapshots-pauses-and-sizes.md#bug-1464)). So a domain with a guest agent, as most real ones have, gets no early start. No figure here is of such a domain.

**What it costs.** libvirt calls the guest `unpaused`. A keeper that is late stops a running guest for a moment, since the stub takes any byte for an interrupt; the same write resumes it.
If the keeper froze just before that write, it could undo an operator's suspend. By reading, a guest that powers off before `Finish` has ended makes that fail, and that time is now 5 ms longer.

## The figures

a5fe861a and the new code alternated on a quiet machine, with the method above. Each figure is the median of four moves, with the worst in brackets. Ferry lost no request.

| vCPUs | a5fe861a | virsh beside it | Now | virsh beside it | Ratio now |
| --- | --- | --- | --- | --- | --- |
| 1 | 37.8 (44), 36.9 (39), 37.6 (38) | 21.5, 22.9, 23.1 | 17.1 (17), 21.4 (24), 21.3 (24) | 22.2, 26.4, 18.7 | 0.77, 0.81, 1.14 |
| 8 | 50.9 (58), 43.5 (46), 47.3 (50) | 34.8, 33.4, 30.3 | 26.2 (28), 26.2 (28), 27.9 (31) | 35.4, 33.4, 33.3 | 0.74, 0.78, 0.84 |

At the default policy, six moves of a domain of 64 GiB had a median of 21.0 ms, and six of 1 GiB in the same lab 24.6. Both used 256 MiB.

**[`ferry bench silence`](results-before-0.3.md#silence-beside-virsh-and-qemu) is less kind, and we have not found why.** There each move is the first of its agents, idle CPUs may sleep, virsh has a limit of 1 ms, and only Ferry's side has a control plane on the same cores.
Cold code and sleeping CPUs would both cost Ferry more, since its pause passes through more processes. The next section profiles such a move.
The Linux domain's 1.5 is not explained either. The runs of domains and of Linux were cut off by a time limit before they printed their lost requests.

## A fresh lab's first move

We stamped each step of `ferry bench silence tiny --cpus 1`, on a quiet machine with 32 vCPUs. The variants took turns. Each figure is the median of four moves, in ms since the keeper heard of the stop, which is about 1 ms after it.

| | Last page named | Load begins | Loaded | Released | Committed | Started | Silence (worst) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 4.0 | 5.6 | 9.2 | 11.2 | 12.5 | 14.9 | 19.5 (29) |
| Keepers with eight of Go's processors, and no collector | 4.7 | 6.4 | 10.8 | 13.3 | 15.1 | 17.9 | 21.0 (22) |
| And real-time, and agents so for 40 ms | 4.1 | 5.8 | 10.4 | 11.8 | 12.9 | 14.9 | 20.4 (21) |
| And `/dev/cpu_dma_latency` held at 0, so that idle CPUs poll | 4.2 | 6.0 | 11.3 | 12.6 | 13.4 | 15.2 | 19.5 (22) |
| virsh | | | | | | | 18.1 (20) |

**No variant shortened the silence measurably.** From the load's end to the start, the four took 5.7, 7.1, 4.5 and 3.9 ms. So sleeping CPUs explain about half a millisecond, and not the gap to 0.8. We did not check that the machine honoured that request.
Our other wrong guess was that Go's two processors, both in system calls, held the keepers up.

Commit 63ad514b made keepers real-time while their guest may be paused, with four processors, and had agents renew their priority as the pause begins: in one trace it wore off before the release.
Seven moves each on six crowded cores gave 32.5 ms (38) against 32.4 (41) before, and 26.8 (40) under virsh. From the load's end to the start took 8.3 ms against 8.8. **That is within the noise, so we took it out again.** Polling was not kept either, since it affects the whole host.

With that commit, on QEMU 10 and a machine whose load was 80, `TestADomainOnTheOperatorsNetworksLosesNoPacket` lost one ping of 11,549 on Open vSwitch, in a move that was aborted after its commit. That was one run of three, and three without the commit passed.
The cause is not known.

What the traces show:

- **QEMU's and libvirt's own steps already use up the mark.** The load ends 10 to 11 ms after the stop, and 0.6 of virsh's 18 is 10.9. With a free handover and virsh's first answer, the ratio would be about 0.7.
- The handover is a chain of about ten hops of 0.2 to 1.5 ms, with none that stands out. On crowded cores the longest is libvirtd's answer to `Perform`, which the seal waits for: up to 15 ms.
- The first answer comes 3 to 5 ms after the start. QEMU's main thread holds its lock for 4 ms of that, while libvirt asks its questions.
- A Linux guest's vCPUs then run for 35 ms without a rest, as the emulator translates its code again. Two traced moves were silent for 83 and 64 ms, and one of virsh's for 67.

Releasing the source during the load would gain about 1.3 ms. We did not build it, because the source could then no longer resume its guest by itself if the load hung.

## The roofline

| Part, in ms | One vCPU | Eight | Whose it is |
| --- | --- | --- | --- |
| From the stop to `migrate-continue` | 3.4 | 3.3 | QEMU sleeps for 1 ms, and libvirt always asks for this step. |
| Saving and loading the devices | 7.4 | 15.8 | QEMU's. Under virsh the load ends at about the same time. |
| The release and the commit | 1.8 | 2.1 | Ferry's: three messages and two notes. |
| From the commit to the start | 4.5 | 3.2 | Two notes, and libvirt's saving of its phase. |
| The first answer | 4.5 | 5.5 | The emulator's, while libvirt's questions hold QEMU's lock. Under virsh it takes 2 to 3. |

If Ferry's own parts took no time, and the first answer took virsh's, the silence would be 13 and 22 ms: **0.5 and 0.6 of virsh's**. So the mark leaves about 2 ms for the release, the commit and the start, or none with eight vCPUs.
Sealing the source ends just before the load does with one vCPU, so a faster load alone would gain nothing there.

What could still be tried:

- **`suppress-vmdesc` on the source** spares QEMU the JSON that describes each field. But the relay finds the state's end by that JSON, and a property that was left set would break a later `virsh migrate`.
- **Warming the destination.** Each vCPU's state makes the emulator flush its TLB twice, and its translated code. Loading a made-up state ahead might hide that, and would gain nothing under KVM.
- **One request for the commit and the resume** would save about half a millisecond.
- **Real-time priority for libvirtd and QEMU's main thread.** On a crowded machine every step above took two to four times as long, under virsh too.
