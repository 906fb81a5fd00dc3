# Large VMs

**Decision.** A move gets one *channel* (a connection, with a thread that scans and sends) for every 2 GiB of memory, up to
half the host's cores. For a VM of 32 GiB, that cut the silence from about 10 ms to about 6 ms.

**The problem.** On a loaded host `big-vm` (32 GiB) was copied in full and then aborted, five times in six. Its passes
stopped shrinking at 9 to 13 ms, and its policy allows 9.5 ms. Even on a quiet host they stopped at 5 ms while carrying a
sixth of what the link could. A pass scans every page table, at about 0.6 ms a GiB for one thread, and four channels shared
that. Throttling cannot shorten the scan.

| option | |
| --- | --- |
| Learn the written pages from the faults, with a probe in the kernel | Not built. The pause would not grow with memory at all, but identical memory would rest on a probe that sees every kind of write. |
| Stop scanning once as many pages are found as there were faults | Not built. Written pages are scattered over half the memory, so it saves half at best. |
| Threads that scan ahead of each channel | Not built: the next does the same with no new mechanism. |
| **A channel for every 2 GiB**, up to half the cores (ad4bc2e) | Chosen. It also speeds the first hot pass, which is single pages: 520 MB/s on four channels, and 900 to 1,180 on sixteen. |

The table shows three alternating runs of 2797cec and ca8bcb6, on a quiet machine.

| | last pages, ms | silence, ms | times the wire bound | slowdown |
| --- | --- | --- | --- | --- |
| four channels | 7.3, 7.6, 8.0 | 9.9, 10.7, 10.9 | 1.17, 1.10, 1.09 | 0.08, 0, 0 |
| sixteen channels | 3.3, 3.3, 3.3 | 5.7, 6.0, 6.3 | 1.07, 1.07, 1.06 | 0.05, 0.07, 0.07 |

The profile now says how many channels a host would use, so that forecasts do not refuse what would fit. And a move waits for
its passes to shrink for half as long as its copy took, since giving up costs the whole copy again.

## The slowdown that came with them

The last column would have broken a `max_slowdown` of 0. We guessed that the cause was the first write-protection, which
interrupts the VM for each page table, and now did so four times as fast. Protecting on four channels (616882b) changed
nothing: 0.08, 0.06, 0.08 without, and 0, 0.08, 0.06 with.

The cause was at the destination. The VM wrote nothing for 85 ms after its resume. Sampling the destination's threads showed
all sixteen channels beginning to unmap their mappings of the VM's memory at that instant, at real-time priority, and staying
in the kernel for over 150 ms. They now wait 50 ms, and take turns (3694603). In three alternating runs the slowdown was
0.08, 0.10 and 0 before, and 0 each time after.

## And the CPU time

The sender now used 2.3 cores, software interrupts aside, where 2 are allowed. A profile had a quarter of that in the pacer
and the schedulers: every channel woke for each batch, and all but one went back to sleep. With one channel waiting at a time
(c03ab03) it was 1.6. Each of those figures is from one CPU profile.

Why the VM also lost more than its policy allows when it was throttled is in [the stop rule](stop-rule.md#the-throttle).
