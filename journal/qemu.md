# Driving QEMU

**Decision.** Ferry copies an unmodified QEMU's memory from outside, and uses QEMU's own migration only for the device state
of a guest that is already stopped. The guest's keeper relayed its network frames, until [a TAP of its own](guest-tap.md) replaced that.

**The problem.** Ferry must copy a real guest's memory from outside, keep a gate that QEMU cannot open, and lose no
frame, with an unmodified QEMU and a build that needs only Go. Everything here ran under emulation. The machine has a
`/dev/kvm`, but a CPU without `vmx` or `svm`: a kernel that TCG boots in 2.3 s had printed nothing after 15 s. So Ferry looks
at the CPU, and not only at the device.

## The userfaultfd

Only QEMU's own process can open a userfaultfd for its memory. Our first experiment preloaded a library, which would need a C
compiler or a committed binary. The keeper instead starts QEMU under ptrace, has it run `userfaultfd` at its first
instruction, takes the descriptor, has it run `close`, and lets go. That is 80 lines, and QEMU is never root.

## A gate that QEMU cannot open

A source QEMU resumes by itself when its migration fails, but only if the guest was running when the migration stopped it.
Our first design, `pause-before-switchover`, has that trap. Ferry sends `stop` first, and begins a migration only then,
with `x-ignore-shared`. One test makes that migration fail, and finds the guest still stopped. (The migration now
[begins earlier, and waits](guest-pause.md).)

The price is that the migration's set-up and the ROMs are inside the pause: 347 kB in all. On a busy machine, saving took
5.5 ms and loading 6.0 ms. We suspected the machine type, SMM, the HPET and QEMU's JSON description of its state, and none made a
difference that we could measure. A trace showed up to a millisecond on each side going on `getfd`, which now happens
beforehand. With that, and real-time priority while stopped, they take 3.3 and 4.5 ms.

Disk locks misled us: given its image as two descriptors, read-only and writable, QEMU switches
between them and leaves its lock on the one that it has finished with, so no copy could ever resume. QEMU now gets one descriptor.

## The frame that QEMU holds

A stopped QEMU still reads one frame from its TAP, and it is lost with the source's copy. No command prevents that. We
considered a filter that mirrors the frame, and swapping the descriptor by ptrace in each pause; each adds several steps to
the pause, and a race. So QEMU gets a datagram socket, and the keeper relays. To pause the guest, the keeper stops relaying
and takes back the unread frames, which travel with the device state.

That was not all. On four starved cores the fault tests lost 5 requests of 91,518, each while its guest was seconds
behind. When a guest's ring is full, a running QEMU holds one frame too, and drops it at `stop`. Two marker frames now tell the
keeper whether that happened (`pause.go`), and it sends its own copy along. A guest with no driver, whose ring is always
full, is the test. A QEMU that was only short of CPU once passed for one that was stuck, and its guest got a write twice.
The keeper now queries QEMU twice before it concludes that the guest's ring is full.

The relay cost a wake-up each way, ruled out vhost, and could still give a guest a frame twice. It has been [replaced](guest-tap.md).

## Most of the silence is the emulator's

Our first moves paused for 14 ms and were silent for 60. QEMU's log showed why: the destination translated 4,546 blocks
of guest code before the first reply, from the interrupt through the timer and the scheduler to the socket and back.
Loading device state flushes the translation cache, so it cannot be warmed. QEMU's own migration pays the same.

Turning off what the lab's guest does not use (security modules, pressure accounting, control groups) left 3,400 to 4,300
blocks. Periodic ticks and smaller NAPI batches made no difference beyond the spread.

What helped was a CPU for the network alone, so that another translates the timer's and the scheduler's code meanwhile. In
alternating runs of 8 moves on a busy machine, median silences were 66 and 59 ms without it and 50 and 86 ms with it; a burst
of other work hit the last run. We kept the extra CPU on that thin evidence, and because no reply then waits for a writer.
Allocating the translator's buffers beforehand (7af1182) gave nothing that we could measure (78 ms against 81), and we
removed it. That left 57 to 109 ms, all of which we put down to the emulator.

## Some of the silence was not the emulator's

We looked again, on another machine (32 Intel vCPUs, nested, and busy with other work unless said). A profile of the
destination's first 35 ms had 37 ms of CPU time in QEMU and 10 in the kernel, 3 of them zeroing pages. The translator's own
profile is flat. But its threads often stood still for 1 to 10 ms: they were waiting for a core, just when the
source checks its whole copy and the next move begins. The table gives median silences in ms, from two alternating runs each.

| The destination's QEMU has | One quiet guest, about 12 moves on 6 crowded cores | Eight writers on 32 cores (worst) |
| --- | --- | --- |
| an ordinary share | 81, 63 | 52 (104), 50 (81) |
| its code buffers, and huge pages for `malloc` | | 46 (71), 46 (64) |
| the largest weight for 80 ms | 48, 49 | with the buffers and `malloc`: 33 (60), 44 (71) |
| real-time priority for 80 ms | 58, 50 | with the buffers and `malloc`: 47 (54), 45 (52) |
| that, and its code buffers | 54, 44 | |
| those, and huge pages for `malloc` | 39, 47 | |

We kept the weight and the buffers (`headstart.go`). Real-time priority had the better worst case, but lets a guest shut
its neighbours out of a core for longer than their own `max_silence`. Huge pages for `malloc` spared the vCPUs only 160
faults, and cost megabytes for each thread. Guest memory needs nothing: it is mapped as it lands, and took 2 to 5 faults.

**The guest.** A trace of each translated block showed the network's CPU spending a third of its time on the timer's tick
before it looked at a packet. With `nohz_full` on that CPU, the median was 34 ms against 43 and 44 for one guest, and 33 and
44 against 44 and 54 for eight. That is the lab's gain and not Ferry's, and QEMU's own migration gets it too. Turning off the
guest's other mitigations gave nothing (44 against 41).

**Device state.** Saving and loading take about 4 ms each. Without the vAPIC, whose ROM is mapped afresh on loading, and
QEMU's JSON description, a load took 3.4 ms against 4.6. With one copy fewer on the way, the pause fell from 11.3 and 11.5 ms
to 9.8 and 10.1. A smaller BIOS would save 58 kB, but supports fewer devices. A different design, `xen-save-devices-state` in
place of a migration, saves in 1.9 ms against 4.6, and 74 kB against 320. It leaves out the ROMs, so the guest would not
arrive as it left, or we would have to splice QEMU's streams. We did not build it further.

**What is left** is a pause of 10 to 17 ms, and then 1,400 to 3,300 blocks that one CPU must translate in turn: in the slowest moves
of a trace it was running nearly throughout. Which blocks depends on where the pause caught it, and a reply that was half made
splits a silence in two, for QEMU's migration as for ours. The cure would be to run the guest on the destination beforehand,
which is the one thing that Ferry must never do. So forecasts now add 30 ms for an emulated guest. Under KVM none of this should apply.

## The comparison

With `pti=off`, guests that QEMU's own migration had moved fell silent for good, in both trials that we ran. Then there is no
silence to compare, so the comparison turns isolation on for both sides. That made it rarer, and did not end it. Ferry's own
tests keep page table isolation off.

The table is [below](#against-qemus-own-migration). We had expected to win the eight-guest case on time, from the design's
figures for all at once. But an operator would move them one at a time, and at first that was 12% faster than Ferry. On the
second machine it was not, even before the changes above (6.9 s), so we cannot say that those changes made the difference.
One thing that adds time is a pause that runs past 25 ms and is called off, which cost 0.3 s each. Otherwise the link is
full: each guest takes 0.8 s and 1.7 times its memory, near the least that can be sent of a VM that writes at three quarters
of the link and is not slowed. QEMU's defaults are quicker, by stopping the guest for a third of a second.

Our first runs on that machine were unfair to QEMU: QEMU took 2.4 to 6 s for a quiet guest. The lab warms the memory that
Ferry's copies will need, and QEMU's destination was waiting for this machine's own host to supply each page. It now has its
memory beforehand, and takes 0.9 s. We threw those runs away.

One guest of a few hundred hung while booting, with every CPU spinning just after its kernel had patched its own clock code
(see below). We could not then rule out `nohz_full`, so only the comparison uses that, and the tests do not.

The test of every byte used to make three passes and trust the writer. It now copies until the guest has overwritten twice
its memory, in each of the 20 moves, which holds however slow the machine is. On six crowded cores it logged 350 to 942 MB/s,
and 2 to 34 MiB in each pause.

## Guests that never booted

In one `make test`, a guest died two seconds into its boot. Its agent said only that it had died, and the lab waited three
minutes to say that a client had ended early. The host kernel's log had the rest: QEMU had crashed at the start of
`memory_region_dispatch_write`, given no region.

That fits a race which later QEMUs have closed: one emulated CPU changes the map of device registers, while another looks up a write by
its place in the old map. The hang above suggested a second, between patching code and translating it. Booting over and over showed
neither, so we provoked each inside a guest. All of this ran on eight crowded cores.

| Guests that crashed or hung | On two CPUs | On one |
| --- | --- | --- |
| A device's registers are unmapped and mapped 300 times, while another process writes to the APIC | 15 of 15 crashed, at that same instruction | 0 of 24 |
| The kernel patches its scheduler 600 times (`sched_schedstats`), while another process sleeps and wakes | 5 of 21 hung | 0 of 39 |
| An ordinary boot, until the service has answered ten times | 0 of 925 | 0 of 1,767, starting the second CPU late |

The first needs a tight loop: with a process that only slept and woke, 33 guests survived 3,000 remappings each. The last row
proves nothing about the cure. It says that the fault was rarer than we had feared from seeing it twice, at least on those
cores.

So the lab's guests boot with `maxcpus=1`, and start their other CPUs once the drivers are loaded. In QEMU's trace of a boot,
all 570 rebuildings of a memory map now come before the second CPU starts. In the kernel's trace of the half minute after
that, two patches were left. An option removed one; the other follows the first packet, and remains. A guest could still hang
there, so the risk is small, but not zero. In three alternating runs of `linux.yaml`, median silences were 46, 61 and 47 ms
before, and 45, 61 and 55 after.

We did not try one thread for all of a guest's CPUs, since a reply would then wait for a writer. Nor does the lab create a guest a second
time: that would hide the next such fault, and we have no failures left to justify it.

A keeper now tells its agent how the hypervisor ended, with the end of the console and of QEMU's error output. The lab gives up about two
seconds after a booting guest dies, and quotes that line. A guest that hangs still takes three minutes, since it cannot be told
from a starved one, but it is now named.

## A tiny guest, and QEMU 10 with TLS

Linux's warm-up under emulation hides the move's own silence, and QEMU had always run in clear. So `ferry bench qemu` now has a guest with no operating system, tunings with TLS, and a column for CPU time.
**So far it has run only on three vCPUs of a machine with a load of 30 to 150, and there Ferry lost on silence.** These are the first runs of the tiny guest, on QEMU 10.0.

| | Longest silence in ms | Requests lost, where noted | CPU s/GiB, where noted |
| --- | --- | --- | --- |
| Ferry, with Go's TLS | 255, 185, 108, 107 | 0 | 6.1, 3.5, 3.6, 4.2 |
| Ferry at 407c53ac | 126, 328, 204, 310, 383 | 0 | 5.5, 7.0 |
| QEMU, 1 ms, in clear | 37 | 3 | 2.0 |
| QEMU, 1 ms, TLS | 48 | 6 | 6.9 |
| QEMU, 1 ms, multifd, TLS | 27, 32, 41, 60, 31 | 5 in the first | 6.0, 5.6, 6.3 |

In those runs the guest's data shared a page with its code, so the emulator checked every store, and booting could take minutes. With that fixed, Ferry's silences were 437 and 132 ms, and QEMU's with multifd and TLS 12 to 55.

In 2 of about 25 runs of QEMU 10 with multifd and TLS, the guest was silent from the request on, and never moved. That was [the benchmark's own fault](bugs/bug-440-a-collected-network.md), and not QEMU's.

We read the log of Ferry's last run. Its final pause took 26 ms, after at least four pauses had been called off for running late. So the pauses do not explain a silence of 383 ms. We suspect that the guest or its client
waited for a core: the guest polls, and Ferry's whole lab shares the three cores, where QEMU's side has no daemons. The comparison needs a quiet machine before it says anything about either.

## Against QEMU's own migration

This section is about guests that Ferry boots. The same benchmark also moves [libvirt's domains](libvirt.md#when-to-choose-each-engine).

`ferry bench qemu` compares Ferry with several tunings of QEMU's own live migration. It boots the same guests afresh for each
contender, and moves them over the same 10 Gb/s link. The same client probes them every millisecond, and a program in the guest answers.

- Both use the QEMU on the `PATH`. To compare with QEMU 10, run the command through `test/debian13/run`.
- QEMU runs with no bandwidth cap, and in clear unless its tuning says `tls`. Its destination is started, and has its memory, before the clock starts.
- Ferry runs with TLS, and its time includes planning and starting the destination.
- The CPU seconds for each GiB sent are those of Ferry's two agents, or of the two QEMUs without their vCPU threads.
- The `tiny` guest has no operating system, so the emulator adds next to nothing to its silence. It has been [timed only on crowded cores](whole-drains.md#a-guests-pause), which showed no clear winner.
- All Linux guests have `pti=on`, which QEMU's migration needs. They also handle the network on a CPU without timer ticks (`nohz_full`).
  That shortens every contender's silence, and Ferry's by about 10 ms.

The table shows three rounds of `ferry bench qemu --runs 1 --limit 40s` at commit 1a9f3d8. They ran under emulation on 32 Intel
vCPUs, a few of which had other work. In the third round a guest hung while booting for QEMU, before any move, so the last four
rows were run again separately. A tuning such as "20 ms" is QEMU's downtime limit.

| Case | Contender | Moved | Seconds, each run | Silence in ms: median | worst | Requests lost | Worst slowdown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 GiB, quiet | **Ferry** | 3/3 | 1.5, 1.5, 1.4 | 39 | 47 | 0 | 0.00 |
| | QEMU, defaults | 3/3 | 0.9, 0.9, 0.9 | 388 | 389 | 894 | 0.00 |
| | 20 ms, auto-converge | 3/3 | 0.9, 0.9, 0.9 | 80 | 92 | 17 | 0.00 |
| | 5 ms, auto-converge | 3/3 | 0.9, 0.9, 0.9 | 49 | 88 | 16 | 0.00 |
| | 5 ms, auto-converge, multifd | 3/3 | 0.9, 0.9, 0.9 | 83 | 99 | 35 | 0.00 |
| 1 GiB at 900 MB/s | **Ferry** | 3/3 | 2.2, 2.3, 2.2 | 41 | 44 | 0 | 0.03 |
| | QEMU, defaults | 3/3 | 1.2, 1.3, 1.3 | 380 | 415 | 881 | 0.04 |
| | 20 ms, auto-converge | 3/3 | 2.1, 2.1, 2.1 | 76 | 100 | 67 | 0.04 |
| | 5 ms, auto-converge | 3/3 | 4.4, 2.7, 8.3 | 53 | 73 | 24 | 0.06 |
| | 5 ms, auto-converge, multifd | 3/3 | 2.2, 2.2, 2.3 | 109 | 150 | 52 | 0.01 |
| 8 × 512 MiB at 900 MB/s | **Ferry** | 24/24 | 6.5, 6.7, 6.6 | 43 | 67 | 0 | 0.07 |
| all at once | QEMU, defaults | 0/24 | given up at 40, 40, 40 | 108 | 128 | 0 | 0.06 |
| | 20 ms, auto-converge | 0/24 | given up at 40, 40, 40 | 99 | 992 | 42,818 † | 0.99 |
| | 20 ms, auto-converge, multifd | 0/24 | given up at 40, 40, 40 | 144 | 503 | 52,955 † | 0.91 |
| one at a time | QEMU, defaults | 24/24 | 3.8, 4.0, 3.8 | 330 | 387 | 6,593 | 0.05 |
| | 20 ms, auto-converge | 24/24 | 7.8, 8.0, 8.1 | 77 | 141 | 528 | 0.05 |
| | 5 ms, auto-converge | 24/24 | 8.4, 9.5, 8.7 | 70 | 9,382 ‡ | 2,082 | 0.04 |
| | 20 ms, auto-converge, multifd | 24/24 | 7.7, 7.7, 7.7 | 88 | 143 | 686 | 0.05 |

† Lost by guests that were still being throttled when the run ended.

‡ This was one guest, once; the next worst was 101 ms. QEMU 7.2's migration can corrupt an emulated guest, but we did not confirm
that it did so here.

| Ferry's target | Result |
| --- | --- |
| No request lost | **Met**, in every case. Every QEMU tuning that moved a guest lost some. |
| Worst silence under 50 ms | **Met** for one guest, narrowly: 47 and 44 ms. **Missed** for eight: 67 ms, with 7 of 24 moves over 50. About 15 ms is the pause, and the emulator causes the rest ([above](#most-of-the-silence-is-the-emulators)). |
| Median silence below QEMU's best | **Met**: 39 against 49 ms, 41 against 53, and 43 against 70. |
| Eight guests twice as fast as QEMU's all at once | **Met**: 6.6 s, while QEMU had moved none after 40 s. |
| Eight guests as fast as QEMU's best | **Missed**: 6.6 s, against 3.8 s for QEMU's defaults with one guest at a time, which have eight times the silence. Every tuning that limits QEMU's downtime is slower than Ferry, at 7.7 s or more. |

For a single guest, QEMU's quickest tuning finishes sooner than Ferry. In an earlier comparison on another machine (commit ba09416),
Ferry's worst silences were 57, 91 and 109 ms, and it took 8.8 s for eight guests against QEMU's 7.7 s.

## How guests are tested

In a [scenario](../docs/scenarios.md), `hypervisor: qemu` makes a group of real Linux guests. Each boots Debian's cloud kernel, with an
initramfs of BusyBox and Ferry that the lab builds when it starts. The guest runs the stand-in's memory writer and service in the
memory that Linux leaves free, so the lab judges it in the same way. You need the packages `qemu-system-x86`, `busybox-static`
and `linux-image-cloud-amd64`, which `.ci/install` installs. For an example, run `scenarios/linux.yaml`.

| What the test shows, over 20 moves unless stated | Test, in `test/` |
| --- | --- |
| One TCP connection echoes checked data, and every ping is answered once | `TestTCPAndPingSurviveTwentyMovesOfLinux` |
| A guest whose receive ring is full gets every frame once, through 24 pauses and 4 moves | `TestAGuestWithAFullRingGetsEveryFrameOnce` |
| Under KVM, with vhost-net and two queues, iperf3 and a hashed stream lose no byte and memory is identical, through 6 moves | `hosts/vhost_test.go` |
| Debian's Redis counts exactly, with no error and no reconnection | `TestRedisCountsExactlyThroughTwentyMoves` |
| Every byte of RAM matches, with `pti=off` and the writer set to 900 MB/s. Each copy lasts until the guest has overwritten twice its memory, and logs the rate | `TestEveryByteOfALinuxGuestMatchesTwentyTimes` |
| A guest reboots and powers off after one move, after several, and after a pause that was called off | `TestAMovedGuestRebootsAndPowersOff` |
| A guest that keeps checking its raw or qcow2 disk finds nothing wrong, through 8 moves and 4 pauses that are called off | `TestABusyDiskLosesNothingThroughMovesAndCalledOffPauses` |
| Storage that stalls, has a stale cache or checks its users does no harm, in one move each | the rest of `linuxdisk_test.go` |
| Storage that is full, fails, or is not the source's loses nothing | `diskfaults_test.go` |
| A large qcow2 image on full storage, an image that grows as its path changes, and a keeper that is killed lose nothing | `lostwrites_test.go` |
| On Debian hosts, a disk survives an NFS server that restarts, is cut off or is full | `hosts/nfs_test.go` |
| On Debian hosts, PostgreSQL on NFS keeps every connection and every committed row | `hosts/postgres_test.go` |
| Every fault of the source or the destination, at every phase, keeps the promises, with the clients' writes on a disk | `TestFaultsWithLinuxGuests` |

## Smaller rules

- QEMU before 8.1 leaves out an emulated guest's memory barriers if the machine can have only one vCPU. So such a guest has an empty second socket.
  A guest that Ferry 0.1.0 created lacks that socket, and can lose a kick of a virtio queue until its next pause.
- A QEMU process loads device state only once. If a pause is called off after that, the destination starts another QEMU on the same memory,
  and copies again only the pages that the first QEMU changed.
- A host learns the pause of a *kind* of guest: one tenant's guests with the same platform, devices, vCPUs and disk format, and about the same memory.
  After three moves it goes by their upper quartile, and the whole fleet does once two hosts have. A warm-up is measured only for a guest that is answering clients.
