# Bug 226: an idle stand-in is silent while one CPU is held

**State:** fixed, in the stand-in. The scenario, the judge and Ferry's daemons are unchanged.

**How it showed.** On a quiet machine with 32 cores, [sick-fleet](../sick-hosts.md) failed twice because an idle VM that was not moving was silent: for 51.1 ms at 32.580 s,
and for 53.8 ms at 34.498 s. The limit is 50 ms. The scenario crashes a host at 32 s, and restarts it at 34 s.

**The cause.** A restarted host's agent creates two eBPF hash maps of 8 MiB each. The kernel takes about 30 ms to allocate one here, and is not preemptible (`preempt=none`).
A stand-in answers from a real-time thread. Linux wakes such a thread on its last CPU unless another real-time thread runs there, so it waits out the allocation.
Probes are 10 ms apart, which adds to the silence. A stand-in's writers answer overdue frames for this reason, but an idle stand-in has no writer.

A real host creates these maps before any guest is on its network, and shares no CPU with other hosts' guests.

**How we knew.** We sampled the lab's 12 cores with `perf` at 250 Hz, and matched each late reply with the kernel's stacks. In two runs, the five idle VMs had 41 waits of 15 ms or more.
Of those, 31 coincided with `htab_map_alloc`, and the other ten with other programs' reads of files. Other labs were starting agents on the same cores, which made the event more frequent.

**The fix.** A stand-in without writers has one ordinary thread that looks for overdue frames every 10 ms. Like a writer, it answers nothing while the VM is paused.
The control VM is idle too, so its silence no longer shows the stall of a single CPU. No verdict depends on that figure.

| Run, at a load of 60 to 110 | Long allocations of maps | Idle VMs' waits of 15 ms or more | Verdict |
| --- | --- | --- | --- |
| Before | 55 | 25 | Failed: a writing VM was silent for 52 ms, while a linker's page faults held most cores |
| Before | 78 | 16 | Passed |
| After | 62 | 1 | Passed |
| After | 13 | 0 | Failed: a prober sent nothing for 58 ms, while page faults on files held most cores |

**Only considered.** Smaller maps would lower the limit on routes. Creating them from a real-time thread would send the stand-in to another CPU, but would add a rule to Ferry that only the lab needs.

**Wrong guesses.** We first suspected the probes of destinations, and the placement of threads and packets. The waits also came before and after the drain.

**Not known.** The two quiet failures were not traced, and these four runs were not on a quiet machine. The failure at 34.498 s fits the restart. The one at 32.580 s came before the restart,
so we presume that other work held a CPU then. Freeing such a map took 12 to 16 ms in the samples.

**Test.** `TestAnIdleGuestAnswersWhileItsFirstThreadIsStuck`.
