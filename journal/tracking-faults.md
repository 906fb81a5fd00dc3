# What a copy costs a running VM

**Decision.** A move leaves huge pages whole until the VM writes them, and stops protecting pages while their faults fill the VM's `max_slowdown`. Its agent
gives way to vCPUs, and a VM with a strict policy is profiled by reading its pages.

## The problem

In `strict-slowdown.yaml`, stand-ins that allow 5 or 10% lost 32 to 81% of their write speed (bug 1243). On crowded cores, a guest's longest silence was 59 ms
during its copy, beside a pause of 18 (bug 1242). An independent study of the silence found both.

## What a fault costs

These are µs of the writer's CPU for each page of 1 GiB, in one run on a crowded 32-vCPU AMD EPYC VM with Linux 7.3.

| The first access to a page that is | One thread | Four | Faults |
| --- | --- | --- | --- |
| not tracked | 0.04 | 0.03 | 0 |
| small and protected, a write | 1.8 | 1.7 | 1 |
| in a huge page that has been split, a write (**as before**) | 3.8 | 3.4 | 2 |
| the same, a read | 2.2 | 2.0 | 1 |
| split, and mapped again by `UFFDIO_CONTINUE`, a write (**now**) | 1.3 | 1.6 | 1 |
| in a huge page that is protected whole, a write (**now**) | 0.03 | 0.2 | 1/512 |

Splitting a shared huge page unmaps it, which we had not counted. Mapping it again costs the agent 100 ms for each GiB, about 4% of a copy. A scan takes 0.04 ms for each GiB
of whole blocks, and 0.56 for small pages. The floor is one fault for each page that is written again after it was sent.

## What changed

| Change | Where |
| --- | --- |
| A block stays one huge page until it is written. It is split only just before all of it is read or deferred, so the split can erase no news. A self-test keeps this off on kernels that take an unmapped block for clean. | `vm/memory/huge.go` |
| The first pass splits written blocks ahead of itself. It would otherwise leave out 2 MiB for each written byte, and hot passes would carry the cold pages. | `move/pages/wholeblocks.go` |
| Each vCPU is charged 3 µs a fault, less the time for which it was idle. Faults may take 0.7 of `max_slowdown` in any second, and a throttle gets what they leave. | `move/precopy/faults.go` |
| A profile splits up to 512 blocks, which can cost a vCPU half a second. Below a `max_slowdown` of 0.53 it now compares contents, and costs the VM nothing. | `move/pages/profile.go` |
| Only a move's first three short passes, and its pause, make the agent real-time. | `agent/source/precopy.go` |
| An agent weighs as one VM throughout a move. | `system/priority` |

A prepared or reused copy still splits everything at its start, because it needs to know how often each page is written.

## What each change gains

These runs had 32 cores of their own, which the scenario nearly fills, and a cost of 2 µs a fault. A run passes if no VM loses 0.05 more than it allows. Runs whose machine
lost much time to its own host are left out. We did not time the huge pages, the profile and the budget apart from each other.

| `strict-slowdown` | Worst slowdown of each run | Kept it | Drain, s |
| --- | --- | --- | --- |
| a5fe861a | 0.72, 0.81, 0.63 | 0 of 3 | 9.3 to 12.6 |
| All but the limit on real time | 0.10, 0.30, 0.40, 0.15 | 1 of 4 | 11.8 to 14.3 |
| The same, and never real-time | 0.07, 0.08 | 2 of 2, but one pause took 60 ms | 12.1, 13.2 |
| **All changes** | 0.04, 0.04 | 2 of 2 | 11.0, 12.4 |
| All, and first passes at ordinary priority | 0.16, 0.08, 0.03, 0.10, 0.07, 0.07 | 5 of 6, and one pause took 59 ms | 10.8 to 12.6 |
| The same, with the old weight of nine VMs | 0.39 | 0 of 1 | 9.5 |
| All, with the weight of three VMs | 0.29, 0.25 | 0 of 2 | 10.2, 13.3 |

**We had blamed the faults, and the wait for a core was the larger cause.** Threads that fell behind waited for a core 70 to 90% of the time, while two to seven cores were idle.
A real-time thread takes its core from a vCPU however many others are free.

**Ten passes of ten are not reached.** In two of the eight runs with the present weight and limit, a VM stayed. The one that we looked at wrote in bursts, and was forecast 121 ms of silence.
It had probably been profiled in a burst, before its history showed a rhythm.

**The weight costs a drain time where cores are short.** [An earlier trial](starved-vms.md) had rejected it for that. We keep it now, because the policy is a promise.

| | Wire ratio | Silence p99, ms | Slowdown |
| --- | --- | --- | --- |
| `rack-slice`, a5fe861a | 1.23, 1.23 | 11.6, 13.8 | 0.11, 0.12 |
| The weight of one VM, and first passes at ordinary priority | 1.48, 1.41, 1.45 | 26.8, 25.9, 21.3 | 0.08, 0.03, 0.03 |
| Half of `rack-slice`, one run each, the first three on a disturbed machine: neither | 1.33 | 12.4 | 0.16 |
| Only ordinary priority | 1.42 | 24.8 | 0.14 |
| Only the weight, of three VMs | 1.49 | 20.2 | 0.05 |
| Both | 1.44 | 11.1 | 0.02 |

Ordinary priority for first passes gained nothing, so we took it out again. What was left, at 74f7a482, alternated four times with a5fe861a. The first run of each lost CPU time to the machine's host.

| Scenario | | 74f7a482 | a5fe861a |
| --- | --- | --- | --- |
| `rack-slice` | Wire ratio | **1.45, 1.38, 1.38, 1.43** | **3.42** and partial, 1.23, 1.23, 1.23 |
| | Silence p99, ms | 13, **23**, 13, 16 | **85**, 12, 12, 9 |
| | Worst route, ms | **102**, 84, 85, 90 | **1190, 133, 140, 121** |

[The results](results-before-0.3.md#against-020) have that build's `strict-slowdown`, and later runs of `rack-slice`.
The weight still costs `rack-slice` 12 to 18% of its time, and raises its worst silence. [Lowering it only while a VM needs its core](giving-way.md) did not win that back.

`BenchmarkAWriterUnderEndlessPasses` tries the budget on a thread that never rests. Its first form compared speeds, and gave losses of 0.58, 0.20 and 0.23 for policies of 1, 0.2 and 0.05.
That form was noisy, but the last case took 31,000 faults a second, which is too many. The thread's time in the kernel then showed 2.4 to 2.8 µs a fault, so we raised the cost from 2 to 3.
We have not repeated that on quiet cores.

## Three more marks

At d8f0d447, a guest with no operating system moved back and forth under QEMU 10, with a `max_silence` of 250 ms. A client asked it every 0.5 ms. The lab had six vCPUs of a machine whose load was about 80, and shared them with other labs.
Gaps between moves reached 21 ms, so **only large differences mean anything.** No request was lost.

| Guest | Silence at the pause, ms | Longest gap of the move | Speed lost in the copy |
| --- | --- | --- | --- |
| 1 GiB, 256 MiB in use, 20 MB/s | 18, 20, 36, 61 | 21, 20, 36, 61 | |
| 64 GiB, with as much scattered over it | 119, 72, 56, 42 | 178, 91, 94, 42 | |
| 4 GiB, full, 100 MB/s | 31, 20, 31 | 31, 130, 31 | 1%, 2%, 0% |
| The same, rewriting 4 MiB flat out | 15, 14, 17 | 15, 14, 17 | none, 25%, 34% |

The large guest's pause presumably goes to its scan, which takes 38 ms of CPU time once every huge page is split, and had no idle cores to spread over.
The writer has the default `max_slowdown` of 0.9, so the budget of faults never rests its passes. Nothing aims at 15% unless the policy does.

## Considered, and not built

| Option | Why not |
| --- | --- |
| Leave the single pages that every pass finds unprotected | The kernel protects ranges. A skewed writer's hot pages lie scattered, so sparing them takes a call for each, and each call interrupts the vCPUs. Resting leaves all written pages unprotected, at no cost. |
| Charge every fault, whether or not the vCPU has idle time | It would refuse the scenario's `index` VMs, which have the idle time for their faults, and most heavy writers with a `max_slowdown` of 0. |
| Charge a vCPU's wait for a core too | Other moves cause most of that, so resting this one would only keep it from converging. |

## What is open

- The forecast knows nothing of a vCPU's idle time. A move that faults would slow too much is admitted, and then given up with that reason.
- Pages that are protected already fault whenever the VM writes them. A burst on a busy vCPU can thus exceed the policy before resting helps.
- A vCPU's wait for a core counts as idle time, so the budget does nothing on a starved host. The kernel also counts a thread's time only at each tick, which lets some faults go uncharged.
- A study measured 5 to 8 µs a fault in an emulated guest, and 15 to 22 under a software KVM, when a write still took two. Hardware KVM has not been measured.
- A domain's faults come from QEMU's own log, and are not counted.
