# The slowest pauses and routes of a drain

**Decision.** An agent grows its table of files at start, and a reflector makes little garbage and shares each sweep among its workers. The links stay overbooked by a quarter.
`rack-slice` now passes. **`many-small` passed one run of two, and `fast-links` still fails.**

## The problem

`rack-slice` failed on routes that took over 100 ms, and `many-small` on a p99 silence of over 15 ms.

## Method

A throwaway build logged every collection of every daemon, each allocation of huge pages, each change of priority, and the destination's steps in a pause. We listed which of those overlapped the worst silences and routes.
All drains here ran that build on an AMD EPYC machine with 32 vCPUs and no other work. The runs before and after were an hour apart, and did not alternate.

Six more runs are left out of the table, because the vCPUs waited 9 to 801 s for their host. They had the first three changes below and the threads for small checks.
Three were cut off, `many-small` took 4.9 times its bound, and `fast-links` 1.70 and 1.31. The first `rack-slice` before the changes met 31 s of such waits, and the first after them 13 s.

## What we found

| Cause | How we knew | Change |
| --- | --- | --- |
| [A reflector's garbage](bugs/bug-441-a-reflectors-garbage.md) | Seven of the ten slowest routes met a collection. | Its questions to the kernel allocate nothing. Collections fell from 45 or 47 in a drain to 7 or 8, and their time from 34 or 39 s to 4 or 5. |
| Each of a sweep's workers had its own peers | A usual route reached nine tenths of the endpoints in 47 to 50 ms, and the last one 26 to 28 ms later. | The workers share one list. The last tenth now takes 8 ms. |
| The thread that raises an agent's priority could itself wait for a core | The call took 7 to 12 ms at p99 in `many-small`. | That thread becomes real-time first, and ordinary last. With the next change, the call takes 1.3 ms at p99. |
| [The kernel grew the agent's table of files](bugs/bug-442-a-growing-table-of-files.md) | One pause spent 20 ms in loading no devices, while a change of priority stood still for 25 ms. Both open a file. | The table is grown at start. No listed pause has waited at that step since. |
| Four threads read a VM of 64 MiB in its pause | The last pages and the check took 4.2 ms at p90 in `many-small`. | A thread for each 4 MiB. They take 2.4 ms. |
| The link idled between two large VMs | The next first pass began 50 to 200 ms after the last had ended. | The next move's lead grows with the VM's size. The gap is now 0 to 160 ms. |

The changes were timed only together. The last column gives the figure that each one acts on.

| | Before | After |
| --- | --- | --- |
| `rack-slice`: routes at the median; at worst, ms | 75, 75; 149, 150 | 44, 41; 70, 67 |
| Its p99 silence, ms | 11.8, 17.7 | 9.9, 9.8 |
| Its wire ratio | 1.28, 1.22 | 1.20, 1.23 |
| `many-small`: p99 silence, ms | 16.9, 16.7 | **16.5**, 14.8 |
| Its wire ratio | 1.74, 1.65 | 1.53, 1.55 |
| `fast-links`: wire ratio | 1.245 | **1.231, 1.227, 1.228** |
| `thin-reflectors`: worst route, ms | 206 to 251, at an older commit | 115 |

The second runs before the changes, and the second `rack-slice` after them, had a setting from the next table. 85a756e2 gave `many-small` a p99 of 21.6 ms and a ratio of 2.06.

## Wrong guesses

| Guess | Trial | Result |
| --- | --- | --- |
| Pauses and routes wait in the queues that overbooking fills | Overbooking by 1.1 in `rack-slice` | The same silences and routes, and a ratio of 1.23 against 1.20. The lab's switches send both ahead of a first pass. |
| Zeroing huge pages stalls cores, as it does on memory that the machine's host has taken back | Timing each group of eight | 1.9 ms of CPU at the median, and 3.5 at p99. |
| An agent runs out of real-time allowance | Lifting the limit | No request had been refused. |
| Reading VMs of 256 MiB whole in their pause makes the tail | Leaving that check out of `rack-slice` | The median pause fell from 5.4 to 4.0 ms, but the p99 silence was 17.7. The check stays. |

Two ideas were only considered. A new route could restart a sweep's first half, but a stream of routes would then starve the peers whose other reflector is down.
An agent could have a larger ballast, and so collect less often, but would hold that much more memory in every drain.

## What stands in the way

| Target | The limit |
| --- | --- |
| `many-small`, 15 ms | The machine is 87 to 94% busy. Three of the eight worst pauses met a collection in some agent. In three others the destination heard of the pause 10 to 15 ms late, and we do not know why. |
| `fast-links`, 1.15 | Its bytes take 1.02. The first page leaves after 0.53 s, which is 0.10, and the last VM's hot passes and check take 0.03. That is 1.15 with a full link. The search for full blocks takes 55 ms for 4 GiB and 170 for 16, and could be made while the move waits for its share. |
| `rack-slice`, 1.12; `prepared-slice`, 0.22; the channels | [As before](whole-drains.md#what-stands-in-the-way). |
| 1.4 CPU s/GiB | See below. |

Some silences of 13 to 18 ms fell outside any pause, in one `rack-slice` and in `thin-reflectors`. We did not find their cause.

## Why a drain costs twice the benchmark

`fast-links` takes 3.6 CPU seconds for each GiB: 1.67 for the first pass, 1.52 to receive it, 0.40 for the two checks and 0.05 for the hot passes. Zeroing huge pages is 0.17 of the receiving.
In a profile of a small drain on a busy machine, the hashes, the cipher and the agents' own copies and comparisons came to an eighth of the time. Soft interrupts, which carry each packet through the lab's shaped ports, took a sixth,
and switching threads an eighth. Zeroing memory that the machine's host had taken back took a third.

The same code moved one VM of 4 GiB for 1.87 s/GiB in a lab on four cores, where its channels could not fill the link. That is one run. It suggests that the rest is the price of waiting for a link and waking on another vCPU, which is dear in a VM.
We found no small change that lowers it.
