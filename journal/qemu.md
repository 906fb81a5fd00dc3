# Driving QEMU

**The problem.** Ferry must copy a real guest's memory from outside, keep a gate that QEMU cannot open, and lose no
frame, with an unmodified QEMU and a build that needs only Go. Everything here ran under emulation. The machine has a
`/dev/kvm`, but a CPU without `vmx` or `svm`: a kernel that TCG boots in 2.3 s had printed nothing after 15 s. So Ferry looks
at the CPU, and not only at the device.

## The userfaultfd

Only QEMU's own process can open one for its memory. The design's experiment preloaded a library, which would need a C
compiler or a committed binary. The keeper instead starts QEMU under ptrace, has it run `userfaultfd` at its first
instruction, takes the descriptor, has it run `close`, and lets go. That is 80 lines, and QEMU is never root.

## A gate that QEMU cannot open

A source QEMU resumes by itself when its migration fails, but only if the guest was running when the migration stopped it.
The design's recipe, `pause-before-switchover`, has that trap. Ferry says `stop` first, and begins a migration only then,
with `x-ignore-shared`. One test makes that migration fail, and finds the guest still stopped.

The price is that the migration's set-up and the ROMs are inside the pause: 347 kB in all. On a busy machine, saving took
5.5 ms and loading 6.0 ms. We guessed at the machine type, SMM, the HPET and QEMU's JSON description of its state, and none made a
difference that we could measure. A trace showed up to a millisecond on each side going on `getfd`, which now happens
beforehand. With that, and real-time priority while stopped, they take 3.3 and 4.5 ms.

Disk locks misled us: given its image as two descriptors, read-only and writable, QEMU switches
between them and leaves its lock on the one that it has finished with, so no copy could ever resume. It now gets one.

## The frame that QEMU holds

A stopped QEMU still reads one frame from its TAP, and it is lost with the source's copy. No command prevents that. We
considered a filter that mirrors the frame, and swapping the descriptor by ptrace in each pause; each adds several steps
to the pause, and a race. So QEMU gets a datagram socket, and the keeper relays. To pause, it stops relaying and takes back
what is unread, which travels with the device state.

That was not all. On four starved cores the fault tests lost 5 requests of 91,518, each while its guest was seconds
behind. When a guest's ring is full, a running QEMU holds one frame too, and drops it at `stop`. Two marker frames now tell the
keeper whether that happened (`pause.go`), and it sends its own copy along. A guest with no driver, whose ring is always
full, is the test. A QEMU that was only short of CPU once passed for one that was stuck, and its guest got a write twice.
It is now asked two questions before it counts as stuck.

The relay costs a wake-up each way and rules out vhost. For guests that need 10 Gb/s, it is the next thing to replace.

## Most of the silence is the emulator's

Our first moves paused for 14 ms and were silent for 60. QEMU's log showed why: the destination translated 4,546 blocks
of guest code before the first reply, from the interrupt through the timer and the scheduler to the socket and back.
Loading device state flushes the translation cache, so it cannot be warmed. QEMU's own migration pays the same.

Turning off what the lab's guest does not use (security modules, pressure accounting, control groups) left 3,400 to 4,300
blocks. Periodic ticks and smaller NAPI batches made no difference beyond the spread.

What helped was a CPU for the network alone, so that another translates the timer's and the scheduler's code meanwhile. In
alternating runs of 8 moves on a busy machine, median silences were 66 and 59 ms without it and 50 and 86 ms with it; a burst
of other work hit the last run. We kept it on that thin evidence, and because no reply then waits for a writer.
Allocating the translator's buffers beforehand (7af1182) was 5% of the profile and gave nothing that we could measure (78 ms
against 81), so it is gone. A silence under 50 ms remains out of reach under emulation.

## The comparison

With `pti=off`, guests that QEMU's own migration had moved fell silent for good, in both trials that we ran. Then there is no silence
to compare, so the comparison turns isolation on for both sides. That made it rarer, and did not end it. Ferry's own tests keep it off.

The table is in [docs/qemu.md](../docs/qemu.md). We had expected to win the eight-guest case on time, from the design's figures for
all at once. But an operator who moves them one at a time, with multifd, is 12% faster than Ferry, at the cost of some
lost packets and a longer worst silence. We have not found out where Ferry's extra second goes.
