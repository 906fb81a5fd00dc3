# Loading each byte once

**Decision.** The destination gives a huge page to each block that has no hole and no page of zeros on the source. The source reads through a mapping, and one loop copies and hashes. Nearly all the gain is from the huge pages. [Blocks with a few zeros](whole-drains.md#huge-pages-for-blocks-with-zeros) have since got them too.

## The problem

A move's CPU time is taken from tenants, and it limits a drain on fast links. A whole move of 85a756e2 took about 3.9 CPU seconds for each GiB, over both ends. A prototype put the floor at 0.74, half of which is TCP. The mark was 1.4.

## Method

`BenchmarkWholeMove` moves an idle stand-in of random memory over loopback, on four channels. It counts the first pass, both checks, unmapping and freeing. Figures are CPU ms for each GiB that is sent.

The variants alternated on four vCPUs of an AMD EPYC VM with Linux 7.3, whose load was 50 to 70 on 32 vCPUs. **Differences under a fifth are noise there.** Every row has the new cipher.

## Each change's gain

| 2 GiB, full; three runs | Whole move | First pass | Both checks | Unmapping and freeing |
| --- | --- | --- | --- | --- |
| Before | 3,860, 3,688, 3,506 | 2,402, 2,264, 2,278 | 966, 914, 798 | 492, 510, 429 |
| **All changes** | **1,550, 1,678, 1,682** | 1,295, 1,455, 1,450 | 243, 209, 221 | 11, 14, 11 |
| All but the huge pages | 3,490, 3,591, 3,244 | 2,141, 2,221, 2,094 | 813, 805, 677 | 536, 565, 473 |
| All but the mapping | 2,196, 1,814, 1,957 | 1,712, 1,548, 1,697 | 367, 255, 248 | 117, 11, 13 |
| All but the one loop | 1,472, 1,558, 2,074 | 1,230, 1,316, 1,839 | 228, 231, 221 | 14, 12, 14 |

**Part of this gain is the stand-in's, and no real guest's.** Stand-ins were on small pages, while guests were already on huge ones, so a guest's checks and freeing were cheap before. A full stand-in now runs on huge pages too. A guest gains the destination's part, for its blocks that have no page of zeros. It also no longer pays about 770 to be put back on huge pages after each move, which the first row leaves out.

The one loop's gain is lost in this noise. The prototype measured 236 for it, with a hash that had no AVX-512 otherwise.

| Other VMs; three runs of the whole move | Before | After |
| --- | --- | --- |
| 64 MiB, full | 4,056, 4,362, 3,755 | 1,532, 1,731, 1,401 |
| 2 GiB, with a quarter of its pages holes, scattered | 3,916, 3,730, 3,592 | 3,483, 3,399, 3,620 |
| 8 GiB, with 95% holes, scattered | 10,370, 10,701, 11,453 | 9,358, 8,989, 9,679 |
| 2 GiB, full, with AVX-512 turned off; two runs, at a load of over 100 | 3,993, 4,178 | 2,674, 2,193 |
| The same, with a quarter holes | 5,414, 4,820 | 4,356, 4,508 |

**A VM with holes in every block gains about a tenth, and misses the mark by far.** Huge pages would make its copy larger than its source, and a destination admits a VM by the memory that it uses.

| `BenchmarkScatteredPages`: one page in sixteen; two runs | Whole pages | Patches |
| --- | --- | --- |
| Before | 1,802, 1,831 | 2,568, 2,910 |
| With huge pages and the mapping | 1,597, 1,664 | 2,247, 2,561 |
| **Also remembering which pages are no holes, and finishing sixteen hashes together** | **1,357, 1,444** | **2,112, 2,211** |

## Huge pages for a sealed memfd

Most hosts have `shmem_enabled=never`. `MADV_COLLAPSE` ignores that, but it needs one page in each block, and each call waits for all cores.

| Option | Result |
| --- | --- |
| A tmpfs with huge pages | The prototype's fastest, at 46 against 102. It cannot be sealed, so a broken hypervisor could shrink it under the agent. |
| Collapsing through the agent's mapping | Not built. The memory would be charged to the agent's cgroup, and the guest would fault on every page. |
| **Collapsing through the hypervisor's mapping, with `process_madvise`** | Chosen. The guest resumes with its huge pages mapped. |
| Letting the destination guess which blocks are full | Not built. A first pass leaves the hot pages out, so a full block can look empty. |

Eight blocks go in each call, on goroutines that run ahead of the channels. A channel may store into a block during its collapse, so no lock is needed. After four failures, or a wait of half a second, the move goes on with small pages.

**A wrong guess.** We expected the same gain in a lab. On this machine, which is itself a VM, the host takes free memory back after 2 s. Zeroing such memory cost 2,167 against 114, and was over half of the destination's time in one drain. Small pages came from fragments that the host never takes. The benchmarks now touch free memory first.

## Pages of a huge page that were never sent

The destination notices a stray write into a hole, by the kernel's count of pages. A huge page has no holes, so the first design missed a stray write to an unsent page inside one, and called the move verified. `TestAStrayWriteToAnUnsentPageOfAHugePageIsFound` failed in all its twelve cases.

**The destination now reads every unsent page that is no hole, after each pass and as it seals the copy.** That includes the pages of zeros in a reused copy. Two rules keep that reading short in the pause.

- The source names no block that has a page of zeros. It reads the first bytes of each page to know, for 2 s at most.
- A VM may zero pages after that. If over 256 unsent pages are left after any pass but the first, the destination checks them and makes them holes again. That splits their huge pages. The first pass is exempt because it leaves the hot pages out. A prepared copy puts those off for longer, so it can lose the huge pages of its hot blocks.

| Considered, and not built | Why not |
| --- | --- |
| Only reading the unsent pages | A guest can have GiBs of resident zeros, and the pause would read them all. |
| Reading them only before the pause | The count of holes found a write up to the seal. |
| Sending the zeros | A stored page is not read again, so the write would still go unseen. |
| Write-protecting the copy | It sees only writes through the hypervisor's mapping, and splits that mapping. |

| `BenchmarkWholeMove`, three alternating runs at a load of 70 to 80 | Without the check | With it |
| --- | --- | --- |
| 2 GiB, full | 1,998, 1,601, 1,651 | 1,571, 1,635, 1,499 |
| 2 GiB, a quarter holes | 3,756, 4,075, 4,411 | 4,191, 4,516, 4,666 |
| 8 GiB, 95% holes | 10,862, 11,368, 11,233 | 11,228, 8,927, 12,273 |

The differences are within the noise. The second row is 6 to 12% higher in each run, but its freeing and its last check rose too, and those have not changed. The sparse VMs get no huge page either way.

**The real cost was not measured.** One page of zeros now costs a block its huge page, and we do not know what share of a real guest's blocks have one. Such a block is copied as at 85a756e2.

## What was not built

- **Comparing hashes instead of bytes at the destination.** All comparisons of bytes together took 54 in a profile, mostly for cache misses that a copy would take instead. The change would have needed a new format.
- **Reading in place for the timed check.** A VM that a pause might read is still checked by copying, at about 50 more. The rule for [which pauses read everything](mapped-hash.md#which-pauses-read-everything) is then unchanged.

## The check that held a link idle

A large VM's check before its hot passes sent nothing, and kept its share of the link. It now begins when the first pass has about that long left, over the pages that every channel has passed. Only the rest is read afterwards. Every page is still compared before the first hot pass. We did not time this change by itself.

Running the check beside the first hot pass was considered. A quiet VM's first hot pass is much shorter than its check, and the two would race for the digest.

## The last scan

The scan for written pages visits an entry for every page. A stripe that is all holes on the source, and all zeros on the destination, is identical whatever tracking says. One `cachestat` shows that, so such stripes are neither scanned nor read. The other stripes get a thread for each GiB, up to the host's cores.

| `BenchmarkLastPass`: 32 GiB, two channels, ms | |
| --- | --- |
| A thread for each channel, as before | 18.4, 19.7, 19.4 |
| Four threads | 12.1, 10.7, 11.5 |
| Memory that was never touched | **0.42, 0.44, 0.38** |

In one more run, while other tests filled the same cores, four threads took 34 ms against 25.

**The scan still grows with the memory that a guest has touched.** Only a log of faults would make it follow the working set. That needs a probe in the kernel which sees KVM's and vhost's faults, and identical memory would then rest on it.

## Whole drains, on a quiet machine

85a756e2 and d8f5445c alternated on 32 vCPUs that ran nothing else. d8f5445c has the huge pages, the mapping and the new cipher. **Every mark was missed.**

| | 85a756e2 | d8f5445c | Mark |
| --- | --- | --- | --- |
| One first pass on four channels, Gb/s | 21.1, 21.9, 21.5 | 36.9, 34.4, 33.1 | 45 |
| Its CPU seconds for each GiB | 2.36 | 1.67 to 1.80 | 1.4 for a whole move |
| On eight channels, Gb/s | 31.7, 32.9, 31.0 | 52.8, 51.8, 51.8 | 80 |
| fast-links: wire ratio | 1.55, 1.45, 1.51 | 1.29, 1.29, 1.28 | 1.15 |
| fast-links: p99 silence, ms | 7.8, 8.9, 8.9 | **11.9, 11.3, 10.1** | |
| rack-slice: wire ratio | 1.35, 1.29, 1.31 | 1.24, 1.24, 1.26 | 1.12 |
| rack-slice: median silence, ms | 4.4, 4.2, 4.5 | **7.5, 7.2, 7.2** | |
| rack-slice: p99 silence, ms | 7.4, 26.1, 8.0 | 12.2, 12.4, 13.7 | 10 |
| prepared-slice: wire ratio | 0.42, 0.43, 0.42 | 0.38, 0.39, 0.41 | 0.22 |

**The longer silence was the check in the pause.** The median VM's last pages and check took 3 ms, where they had taken 0.5, and the worst took 5 to 7. [That check now overlaps the handover](mapped-hash.md#overlapping-the-handover).

## What stands in the way

A profile of the benchmark on the loaded machine gave, for each GiB: 450 for TCP, 280 for four hashes of each page, 150 for the cipher, 145 for zeroing huge pages, 110 for copies, 60 for the timed check's copy and 54 for comparisons.

**A drain costs over twice what the benchmark does.** These are the agents' own reports, in CPU seconds for each GiB.

| | First pass | Later passes | Checks | Receiving | Verifying | Total |
| --- | --- | --- | --- | --- | --- | --- |
| fast-links | 1.71 | 0.06 | 0.19 | 1.77 | 0.21 | 3.9 |
| rack-slice | 2.03 | 0.25 | 0.28 | 2.09 | 0.29 | 4.9 |

We profiled only a small drain at 3 Gb/s, on the loaded machine and with the old cipher. It showed these costs, which the benchmark has little of.

- **Sockets** took 26% of the source's time and 18% of the destination's. The lab's switches run on the sender's thread, and a paced channel makes small writes.
- **Waking threads** took 14% and 16%. A paced channel sleeps after each batch, and an interrupt is dear in a VM. Fewer channels on a slow share should help.
- **Allocating huge pages** took 32% of the destination's time, most of it zeroing memory that the machine's host had taken back.
- Sizing the window before each write took 4% of the source's time, and sampling the ports 2%.

In fast-links the first page leaves 0.5 to 1.0 s after the order, which is 9 to 18% of the wire bound. A quarter of a second of that is the profile. Copying during admission would hide it, but a refused drain must change nothing. We did not work on these fixed costs.
