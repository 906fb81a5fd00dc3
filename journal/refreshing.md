# Keeping a prepared copy fresh

**Decision.** While a prepared copy waits, its source resends the dirty pages that were written least often, within a budget that falls to
one memory an hour, and sends only the blocks of each that have changed. Both hosts meanwhile compare their real memories with what was sent.

## The problem

A copy that is made hours before its drain goes stale. Resending every dirty page costs the VM's whole dirty rate for hours, and buys
nothing for a page that is written again a moment later. Resending none leaves the whole working set for the drain.

The kernel says only whether a page has been written since it was protected. To learn how often, the source must protect a page again without
sending it. Such pages are *deferred*, and every later pass treats them as dirty. That is the one new thing on which identical memory rests.

## Choosing pages

`BenchmarkRefresh`, in `internal/agent`, prepares real stand-ins of 128 MiB, leaves them for 60 s, and drains them. Their `max_slowdown` is 0. All policies had the same
budget. The first three are in commit 8ef283f, and the last in 9c1fa5e.

- **Never** resends nothing.
- **In order** resends dirty pages whatever their past.
- **Longest quiet** resends those whose last write is oldest.
- **Least written** gives each page a heat, which rises with each scan that finds the page written, and decays over about 32 scans.

Each cell gives **what the drain sent**, and then what was sent in all, as multiples of the VM's memory. They are means of three seeds. The
machine was busy, which counts of bytes hardly notice: for no cell did the drain's three figures differ by more than 0.025.

| Writer (rate, share of memory) | Never | In order | Longest quiet | **Least written** |
| --- | --- | --- | --- | --- |
| zipf (5 MB/s, 0.5) | **0.25**, 1.25 | **0.15**, 1.44 | **0.13**, 1.43 | **0.08**, 1.37 |
| the same, 256 bytes a write | **0.070**, 1.07 | **0.003**, 1.14 | **0.013**, 1.09 | **0.012**, 1.08 |
| zipf (40 MB/s, 0.5) | **0.49**, 1.48 | **0.44**, 1.73 | **0.43**, 1.72 | **0.40**, 1.63 |
| uniform (1 MB/s, 0.5) | **0.30**, 1.30 | **0.12**, 1.42 | **0.12**, 1.41 | **0.11**, 1.40 |
| uniform (40 MB/s, 0.25) | **0.26**, 1.23 | **0.26**, 1.35 | **0.26**, 1.22 | **0.26**, 1.21 |
| zipf (10 MB/s, 0.15), drifting every 20 s | **0.39**, 1.39 | **0.22**, 1.51 | **0.18**, 1.48 | **0.16**, 1.45 |
| zipf (1 MB/s, 0.5), with 100 MB/s for 1 s in 20 | **0.28**, 1.28 | **0.16**, 1.46 | **0.15**, 1.45 | **0.12**, 1.41 |

Least written is best or equal wherever the budget binds. For small writes it does not bind, and resending everything leaves a hundredth of
the memory less, for about twice the refresh traffic. No policy helps a VM that keeps rewriting its whole working set. The fast zipf
writer is the worst case: it spends 0.23 of its memory to spare the drain 0.09.

The winner was tuned, on a fourth seed, and the losers were not. As first built it lost to longest quiet on the drifting writer, by 0.21 to 0.16,
because pages that had been hot took many scans to cool. Two changes came of that run:

- **A piece of 8 MiB in which nothing was written halves its heat.** We found this by mistake. A bug made "never" resend exactly those pieces, and
  it beat every policy on the drifting writer. The stand-in's working set is contiguous, so a real guest may gain less.
- **A whole page must be expected to last 16 scans, and a small patch 4.** With 4 for all, the zipf writer's drain sent 0.10, and with 16 it sent 0.08.
  For small writes it was the other way round: 0.011 against 0.032.

## The budget

The source does not know when the drain will come. The longer a copy has waited, the longer it is likely to wait, so the budget is 0.3 of the VM's
non-zero memory in the first minute, 1.9 in the first hour, and about 1 in each later hour. Pages that the first pass left out come on top, and the
job's bandwidth cap applies as well. Scans slow down from one a second to one in 30 s, which also lengthens the history that 32 scans cover.

**After a long wait, a VM that writes fast for its size gains almost nothing.** We left the same seven VMs for 25 minutes (one run, at about 9c1fa5e). Six drains
sent the VM's whole working set, or 0.94 of it at the least, and the one with small writes sent 0.15 of its memory instead of 0.5. They had sent 1.3 to 3.1 times their memory in all.
That is what the budget implies: the slowest of them writes its memory's worth every two minutes, and the budget allows one an hour. The VMs of `prepared-slice` are of
this kind, so its figure holds for a wait of a minute, and not of hours. `--at` keeps the wait short.

A VM of real size writes far less for its size. So we also left three slow writers of 128 MiB for 12 minutes, once each. The cells are as above.

| Writer (rate, share of memory) | In proportion, a VM of 16 GiB writes | Never | Least written |
| --- | --- | --- | --- |
| zipf (40 kB/s, 0.5) | 5 MB/s | **0.057**, 1.06 | **0.003**, 1.11 |
| zipf (250 kB/s, 0.5) | 32 MB/s | **0.19**, 1.19 | **0.023**, 1.41 |
| uniform (40 kB/s, 0.5) | 5 MB/s | **0.18**, 1.18 | **0.000**, 1.21 |

No copy has really waited for hours. The longest wait was 25 minutes, and a unit test plays twelve hours of the budget.

## Sending only what changed

[Deltas](encoding.md) need the old page, and a source cannot keep a second copy of 30 VMs for hours. But the destination holds the old page. Before it
resends pages, the source asks for the hashes of their 16 blocks of 256 bytes, and then sends only the blocks that differ, as rsync does. That costs one round
trip for 1,024 pages, 128 bytes a page in the idle direction, and no memory. The drain's catch-up pass does the same. The first two rows of the table
differ only in the size of a write: without any refreshing, the drain sent 0.07 instead of 0.25.

We considered keeping the block hashes at the source. They would take 3% of the memory, unless they were kept only for pages that had been resent
once, and most pages that are worth resending are written only once. Hot passes and the pause use no patches, because they cannot wait for a round trip.

The progress's `left` counts the dirty pages, and scales that by the patches of a sample of them. In the table's runs of the chosen policy, its last value
was within 0.01 of the memory of what the drain then sent.

## What tracking costs the VM

A protected page costs one fault at its next write, which was [measured at 0.6 µs](dirty-tracking.md). After each piece of memory, a scan rests for as long as
keeps those faults within a share of one core, counting 1 µs for each. The share is a tenth of the VM's `max_slowdown`, at least 0.2% and at most 1%.
So a VM with a `max_slowdown` of 0 takes at most 2,000 faults a second, and any other at most 10,000. It is not zero: as in any move, the first pass and
the catch-up pass also cost one fault for each page that is written. Counting what is left protects nothing.

| Faults a second, with a `max_slowdown` of 0 | Writes a second | In the first minute | After 12 to 25 minutes |
| --- | --- | --- | --- |
| zipf, 5 MB/s | 1,220 | 470 | 190 |
| zipf, 40 MB/s | 9,770 | 1,990 | 480 |
| uniform, 40 MB/s | 9,770 | 2,000 | 280 |

Scans are at their slowest after 16 minutes, so later hours cost the same. At 0.6 µs each, 480 faults are 0.03% of a core.

Under KVM a fault also costs an exit from the guest, which we could not measure here.

## What waiting costs the hosts

`BenchmarkIdlePreparation` measured both agents together, in minutes 10 to 20 of the wait, once each, on a busy machine. The memory was 99% holes.

| Idle VMs | Cores | Go's heap |
| --- | --- | --- |
| 30 of 64 MiB | 0.015 | 148 MiB |
| 1 of 64 GiB | 0.026 | 296 MiB |

For the large VM the heap is mostly the two tables of page hashes, which take 0.2% of a VM's memory on each host. We did not run 30 large VMs. Their comparisons
share one budget for the host, and those are probably most of the large VM's CPU time.

## Comparing while waiting

The source reads its memory 8 MiB at a time. A page that differs from what was sent must be written or deferred, or else tracking has missed a write. The
destination reads the same pages, which covers [the one thing that its digest does not see](destination-digest.md#what-it-does-not-see). A host compares
250 MB/s in all, so 30 VMs of 16 GB take half an hour, and 30 of 64 GB two hours.

A difference aborts the move. We do not repair the page, because a tracker that has missed one write may miss another after the last comparison.

**Aborting was not enough.** We planted a bug that loses one page of each scan. The comparison stopped six prepared moves in a row, each after 1.1 s.
The drain then made a seventh move, which had no time to compare, and the VM resumed without one of its writes. The copy's label now records a missed write,
and that copy is never moved again. With the same bug, the drain ends as partial, and says why.

## A stall or a cut

Hosts give up on each other after 1.5 s of silence, which would throw hours of copying away. While a copy waits, both ends bear 60 s, and TCP carries the
connections through. TCP's retransmission timeout is held to 1 s, so that they work again soon after a cut has healed. Two Linux guests and a stand-in were prepared, their
hosts were cut apart for 15 s, the source was frozen for 4 s, and the drain then finished the same three moves.

A connection that is reset, or an agent that restarts, still costs the whole copy. Reconnecting would need both hosts to agree on which batches had arrived, and was not built.

## One VM of 32 GiB

`scenarios/prepared-big-vm.yaml` prepares a VM that writes 300 MB/s (zipf, over half of its memory), waits 30 s, and drains it. These are three runs of 356f764 on a quiet
machine. The wire bound is 27.5 s.

| | Measured | The planner's estimate |
| --- | --- | --- |
| Preparing | 31.2, 30.8, 30.7 s | 30.8, 30.8, 30.1 s |
| Sent by the drain | 2.1 GiB each time | 2.0 GiB, as the drain began |
| The drain | 2.8 s each time: **0.10 times the wire bound** | 6.4, 6.3, 6.3 s |
| Silence | 6.0, 6.4, 5.6 ms | |

It sent 1.05 times its memory in all, lost no packet, and was not slowed down. The runs showed two faults, and we have not run it again since we mended them.

- **The estimate was over twice too long.** The planner allowed 4.3 s for the source's final check of its whole memory, as if on four threads. This VM has sixteen, and
  the drain's bytes leave under a second for the check. The planner now counts the threads, which takes 3.2 s off that estimate.
- **Nothing was refreshed.** A scan of this VM comes every 8.6 s, so no page could show within three minutes that it would last 16 scans. Now 16 s will do in a young copy, or 4 scans
  if that is longer. For a VM of 512 MiB that writes 75 MB/s, the drain then sent 0.36 and 0.37 of the memory instead of 0.40 and 0.41. The change has a price: the table's fast zipf writer
  now sends 1.73 times its memory in all, and gains nothing by it.

## What real memory repays

All of the above was tuned on stand-ins. We later replayed traces of [eight real programs](forecasts.md) through the same package, for half an hour, with a patch costing 0.4 of its size on the wire. Each cell is the share of
memory that a drain would still have to send, before compression: the mean of all eight, and of the four that ran in guests. *A tenth* gives each VM its part of a tenth of a rack's 100 Gb/s.

| Rule | A tenth | The same, and a sweep | Only the budget |
| --- | --- | --- | --- |
| never refresh | 0.423, 0.459 | | |
| as it was | 0.327, 0.372 | 0.205, 0.148 | 0.194, 0.109 |
| **without the rule about quiet pieces** | 0.327, 0.372 | 0.205, 0.148 | 0.194, 0.109 |
| and every page must last 4 scans | 0.327, 0.372 | 0.205, 0.148 | 0.194, 0.109 |
| 1 scan | 0.318, 0.369 | 0.204, 0.148 | 0.185, 0.149 |
| 8 scans | 0.334, 0.376 | 0.205, 0.148 | 0.220, 0.149 |
| 16 scans | 0.344, 0.381 | 0.205, 0.148 | 0.284, 0.262 |
| no heat at all | 0.350, 0.404 | 0.209, 0.166 | 0.193, 0.143 |

Two rules changed nothing, and commit 997f40b deleted both: that a quiet piece of 8 MiB cools faster, and that a dearer page must last longer. Real writes touch nine pieces in ten within half a minute, and a
compressed patch is always cheap. Heat stays. Resending pages that last only one scan gains a little where the link is short, but sends half as much again in all where it is not.

The stand-ins paid more than we had guessed. In one run of `BenchmarkRefresh` on a quiet machine, the drain of the skewed writer rose from 0.079 of its memory to 0.104, and that of the drifting one from 0.133 to 0.211.
The first is the second rule's doing, and every prepared scenario has such writers, so **that rule came back.** It does nothing for memory that compresses. The rule about quiet pieces stays deleted, and a stand-in whose working set jumps still pays for that.

**The sweep** is the largest gain. From up to ten minutes before a window, copies get nine tenths of the links, scan four times as often, and have no budget. It begins when the links could carry what the copies
lack twice over, so that one small VM is not resent for ten minutes.
