# What a whole drain costs

**Decision.** A channel wakes its threads less often, tracking begins on several cores, and the next move begins just before a first pass ends. A block keeps its huge page if it has a few pages of zeros.
Drains became 2 to 13% shorter. **Every target for speed is still missed,** and the CPU time fell by only 4 to 11%.

## The problem

A whole move took 1.6 CPU seconds for each GiB in [its benchmark](load-each-byte-once.md), but 3.9 to 4.9 in drains. Links idled for about a fifth of a drain.

## Where the time goes

These are CPU ms for each GiB, from `perf record` of one drain of ten VMs over a 6 Gb/s uplink, on five loaded vCPUs. Each column is one run, and covers both ends.

| | Before | With the first five changes below |
| --- | --- | --- |
| Packets in soft interrupts: TCP, and the lab's switches | 904 | 839 |
| TCP's sending and receiving | 504 | 446 |
| Waking threads, and Go's scheduler | 588 | 445 |
| Hashes, with the check after the commit | 364 | 346 |
| The cipher | 243 | 227 |
| The destination's copies and comparisons | 182 | 118 |
| Sizing windows | 53 | 37 |
| Huge pages | 235 | 1,264 |

The kernel has no `CONFIG_IRQ_TIME_ACCOUNTING`, so an agent pays for the lab's switches whenever they interrupt it.

The last row is mostly chance. A small C program got a GiB of huge pages for 110 ms if the memory had just been freed, and paid 3,445 for memory that this VM's host had taken back. That run also tried groups of 16 blocks, and some of its pages went to small pages. We went back to eight.

## Each change

| Change | Its own gain |
| --- | --- |
| Socket calls that bypass Go's scheduler | Not told apart. With the next two, about 140 in the profile. |
| In a first pass, the reader sleeps until 720 KiB have come | As above. |
| A channel pays the pacer for a millisecond at a time, and no longer wakes the next one | As above. |
| Pages are stored from the record that they came in | About 65 in the profile. |
| Batches of 60 pages, which fill four packets; windows sized once a millisecond | Up to 120, and 16. |
| Sixteen hashes are finished by one run of VAES | Not shown. Finishing had taken 80. |
| Tracking begins on several cores. The channels had taken turns at one lock. | 11 ms for 2 GiB, against 25 to 29. |
| The next move begins when a first pass has 25 ms left | Not timed by itself. |
| Small prepared moves catch up beside each other | Not timed by itself. |

`BenchmarkWholeMove` could not show any of these. The runs alternated on five vCPUs, at a load of 140 to 250 on 32.

| CPU ms for each GiB | Before | After |
| --- | --- | --- |
| 2 GiB, full | 1,530, 2,439, 1,471 | 1,821, 1,462, 1,439 |
| The same without AVX-512 | 2,654, 3,058, 2,733 | 2,707, 2,452, 2,739 |
| 64 MiB, full | 2,029, 1,671, 1,197 | 1,397, 1,443, 1,663 |
| 2 GiB, a quarter holes | 4,175, 3,973, 4,339 | 3,627, 4,111, 3,515 |
| 8 GiB, 95% holes | 9,437, 11,084, 9,619 | 10,364, 10,576, 10,407 |
| Patches | 1,845, 2,018, 2,407 | 1,952, 1,995, 1,830 |
| 2 GiB, full, without the new sockets | | 1,565, 1,584, 1,296 |
| Without storing from the record | | 1,417, 1,784, 1,850 |
| Without VAES for hashes | | 1,413, 2,365, 1,456 |
| With batches of 64 | | 1,433, 1,381, 1,525 |

## Drains on a quiet machine

[The results](results-before-0.3.md#drains) have the final runs. These did not alternate with the runs from before the changes.

| | Before | After |
| --- | --- | --- |
| fast-links: wire ratio; CPU s/GiB | 1.39, 1.30; 3.84, 3.89 | 1.27, 1.28, 1.27; 3.68, 3.67, 3.77 |
| rack-slice | 1.38; 4.95 | 1.20; 4.40 |
| prepared-slice: seconds; estimate | about 11 in earlier runs; 4.1 | 9.4; 7.4 |

The vCPUs waited 62 s for their host in that first rack-slice, and 3 s in the second, so part of its gain is the machine's. Earlier runs gave 1.26 to 1.54.
Five more runs met waits of 80 to 965 s. Before the changes, prepared-slice ended `partial`. With them, fast-links took 1.59, 1.92 and 2.20 times its bound, and rack-slice was cut off after 160 s.

The prepared estimate had counted only bytes. It now gives each move 50 ms, and the time to hash its changed pages. A small move really took 130 ms to catch up, with most cores busy.

| Tried, and not kept | Result |
| --- | --- |
| Overbooking links by 1.04, and not 1.25, so that the pacer and not the window limits a channel | rack-slice 1.30 against 1.20, for 4.08 CPU s/GiB against 4.40, and a p99 silence of 10 ms against 20. prepared-slice 9.7 s. These are single runs, and the silence deserves more. |
| Allocating huge pages three times as far ahead | 31 and 48 Gb/s on four and eight channels, against 32 and 52. |

**Our wrong guess** was that wake-ups were most of the gap. They were an eighth of the time. Packets are a third, and an overbooked channel still wakes for each part of its window.

Newer runs have replaced two scenarios in the results, so here are theirs. The second run of `rack-slice` lost CPU time to the machine's host, and two of 85a756e2's were cut off after 100 s.

| Scenario | | After the changes | 85a756e2, in turn with it | Target |
| --- | --- | --- | --- | --- |
| `rack-slice`: 120 VMs among 4,000 endpoints | Wire ratio | **1.24, 1.48, 1.24** | 1.61 | 1.12 |
| | p99 of silence, ms | **16, 31, 12** | 17 | 10 |
| | Worst route, ms | 89, 90, 89 | 129 | 100 |
| `fast-links`: 32 GiB over 50 Gb/s | Wire ratio | **1.30, 1.23, 1.23** | 1.58, 1.58, 1.46 | 1.15 |
| | CPU seconds for each GiB | **3.6, 3.6, 3.7** | | 1.4 |

## Huge pages for blocks with zeros

One page of zeros used to cost a block its huge page, because the destination guards an unsent page most cheaply as a hole. We counted the zeros in the blocks in use of four Debian VMs, two of which ran Ferry's agent.

| Pages of zeros in a block, at most | 0 | 8 | 32 | 128 |
| --- | --- | --- | --- | --- |
| Share of the blocks | 34 to 50% | 46 to 61% | 63 to 69% | 81 to 85% |
| Their zeros, as a share of all pages in use | 0 | 0.1% or less | 0.2 to 0.8% | 2.4 to 3.5% |

The source now names the blocks with the fewest zeros, up to 1,024 such pages for each channel. That is 1.6% of a 1 GiB guest, and 0.2% of one with 32 GiB. The destination still reads every unsent page after each pass and at the seal, now in place and on several threads.
So by these counts about 60 to 80% of the blocks keep their huge pages. We did not time a real guest's move. A prepared copy also keeps the huge pages of its hot blocks.

Tracking writes to the copy would need no such budget. It sees only writes through one mapping, so the check would have been weaker.

## A guest's pause

A trace of system calls in one pause of the tiny guest, with the tracing's own cost, gave these ms: 2.9 to save the devices, 3.3 to carry them, 2.8 to load them, 1.7 to let go, 1.7 to commit and 2.2 to resume.
The buffers that carry them are now touched before the pause, and their files are freed beside it. We expect about 1 ms from that, and did not measure it.

[The benchmark had given Ferry the wrong guest](bugs/bug-350-the-wrong-guest.md). With the right one it has run only on five crowded vCPUs, at a load of 80 to 150, on QEMU 10.

| Silence, ms | |
| --- | --- |
| Ferry | 18, 38, and 178 in a run that **did not move the guest within its 10 s**, because its pauses ran late |
| QEMU, 1 ms, in clear | 13, 60, 39 |
| QEMU, 1 ms, TLS | 57, 67, 60 |
| QEMU, 1 ms, multifd and TLS | Its one run hung, and the benchmark's limit did not end it. |

## What stands in the way

| Target | The limit |
| --- | --- |
| 1.4 CPU s/GiB; 45 and 80 Gb/s | On the quiet machine, `BenchmarkChannel` takes 1.12 s/GiB for TCP and the cipher alone. Huge pages add at least 0.11, and the two checks 0.33, so the floor there is about 1.6. The benchmark takes 2.0. A drain adds the lab's switches. |
| fast-links, 1.15 | Its bytes take 1.02. The first page leaves after 0.6 s, which is 0.11, and 0.38 s of that is admission. The link is full until the large VM's hot passes, and about four fifths full afterwards. |
| rack-slice, 1.12 | Its bytes take 1.06, and its start 0.03. So the uplink would have to be 97% full. It is 86 to 97% full, with six to eight of the 32 cores idle. |
| Its silence | A VM of 256 MiB is read whole in its pause, which takes about 4 ms. We think that this is what raised the median. Leaving it out would weaken a check. |
| prepared-slice, 0.22 | That is 6.1 s, and its bytes take 4.2. The small moves are done after 7.5 s, with two to six cores idle. The four heavy writers then go one at a time, for 2.1 s. |
| A pause of 8 ms | QEMU's own stop, save, load and resume took 8.4 ms on the quiet machine, in `BenchmarkQEMUHandover`. The next step is to send the ROMs while QEMU saves the devices. |
