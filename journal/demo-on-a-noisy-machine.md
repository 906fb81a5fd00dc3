# The demo on a noisy machine

`ferry demo` excuses a late reply only while one of the machine's cores stood still, and then says that the machine could not judge the times.
`ferry lab run` keeps its strict default, because a benchmark must subtract no noise.

## The problem

On an idle but noisy virtual machine, the README's first command printed FAIL twice of twice. The VM that never moved was silent for as long as the others.

## The options

Each was tried on a shared 32-vCPU machine with a load of about 10, once for each cell. The planted bug sleeps for 120 ms in each resume.
The stall stops all the lab's processes for 150 or 200 ms, several times.

| What excuses lateness | The planted bug, on 32 and on 2 cores | The stall |
| --- | --- | --- |
| Nothing (`all`) | not run; it cannot pass | not run; that is the reported failure |
| The threads' waits for cores, added up (`timely`) | **passes** on both: the sums were 51 to 190 ms, and 4 to 13 s | passes, once its watcher was mended |
| **A sleeping thread on each core wakes late (`fair`)** | fails on both: stalls of 0 to 19 ms | passes, and says why |
| The silence of the VM that never moves | only considered | it misses a stall of one vCPU, and would excuse Ferry's harm to bystanders |

With `fair`, the unchanged demo kept every promise on two cores that it shared with four busy loops.

## Wrong guesses

- **`timely` would do.** It adds up every thread, the copy's among them, and those are meant to wait. It suits a gate on crowded cores, and hides a real bug from a newcomer.
- **Its watcher sees a machine that stands still.** It counted only how long it overslept, and missed one stall of two, which came while it was reading `/proc`. It now counts all the time in which it neither slept nor ran.

## What is left

A thread that waits for its hypervisor to supply a page, while its core runs on, is seen by neither watcher unless a look catches it.
On a machine with too few cores, Ferry's own threads can delay the sleepers, and the demo then blames the machine.
