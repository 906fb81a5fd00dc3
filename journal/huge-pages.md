# Huge pages, and tracking only when it is needed

**Decision.** A tracker registers only the blocks of 2 MiB that it is asked about, and gives each a page table before it scans it.
Between moves a guest's memory is unregistered and on huge pages, if a self-test has just proved tracking on the running kernel.

## The problem

On Debian's 6.12.100, a scan that protects part of a written huge page unmaps all of it, and the kernel then takes the unmapped block for
clean. A review moved a guest with `align=2M` and `shmem_enabled=advise`, and it arrived with old contents. Ferry's guests escaped only
because QEMU happened to map their memory unaligned. Newer kernels lose nothing, but report 2 MiB for each written byte.

The class is "a scan meets a block that has no page table". Reclaim, compaction and `MADV_DONTNEED` all unmap a huge page in the same way.

Memory was also registered from boot. The kernel never collapses a registered range, so guests stayed on pages of 4 KiB for life.

## Options

| Option | Result |
| --- | --- |
| Forbid huge pages | Safe, but every guest pays for life. It remains the fallback (`PR_SET_THP_DISABLE`). |
| Allow them by kernel version | Considered. The fix was backported somewhere between 6.12.100 and 6.12.124, so versions prove nothing. |
| Allow them where a self-test passes, with the old tracker | It loses writes on 6.12.100, and is 512 times too coarse on 6.12.124 and 7.3. |
| **Call `UFFDIO_WRITEPROTECT` on a block before its first scan, and test that** | Exact on all three kernels. |

That call replaces a huge mapping by a page table, and leaves the huge page itself whole. It is in one place, `Tracker.watch`, through which every
scan goes. `TestNoOrderOfEventsLosesAWriteToAHugePage` plays random writes, partial harvests, unmappings and collapses. Without the call it fails at its
first seed on 6.12.100 ("the copy differs"), and so does the self-test. With it, both pass on 6.12.100, 6.12.124 and 7.3.

The self-test runs in each QEMU's keeper, before QEMU starts. It takes a few milliseconds, so nothing is cached that a live patch could make untrue.

## Getting the huge pages back

`UFFDIO_COPY` fills a staged copy with small pages, and a move or a profile leaves page tables behind. Three seconds after either, the copy's goroutine sweeps
the memory, 16 MiB at a time. It unregisters each block, and calls `MADV_COLLAPSE` on those that are at least half in use. That call ignores
`shmem_enabled=never`, which is Debian's default, so no host needs a setting; `deny` forbids it. The sweep is repeated, ever more seldom, for blocks that the guest has filled since.

We considered filling a staged copy through a mapping of huge pages, which takes 175 ms of CPU for each GiB against 430. It needs `shmem_enabled=advise`, and was not built.

At first the history's 16 windows stayed registered, which kept 64 MiB of a Debian guest off huge pages, a sixth of its memory. A guest's history now reads its
sampled pages and compares their hashes, so **nothing is registered between moves**. That takes 0.74 ms for each sample of a guest of 16 GiB, on a busy machine, where the scans took 80 µs.
It overlooks a write that changes nothing, which only a forecast depends on.

Stand-ins with zero pages stay on small pages, so that those stay holes. [Other stand-ins, and staged copies, now get huge pages](load-each-byte-once.md). Their histories still use tracking, in those 16 windows: reading them for a lab's 1,200
VMs at one instant would take over 200 ms of CPU.

## A guest's faults under KVM

`BenchmarkKVMFaults` reads KVM's own counts, on an emulated Debian host with 6.12.124, where counts hold and times do not. Its guest reads 16,384 pages
again and again, and writes 1,024 of them, which lie together or are every sixteenth. Each figure is one run of three passes.

| Faults (`pf_taken`) | Together | Scattered |
| --- | --- | --- |
| In a sweep between moves | 0 | 0 |
| As tracking begins | 17,411 | 17,411 |
| In each pass, harvesting whole stripes | 17,461 | 17,413 |
| **In each pass, looking first and protecting only clusters of written pages** | **2,092** | **16,933** |
| In each pass of QEMU's own dirty log | 989 | 1,038 |
| To get back on huge pages | 496 | 501 |

KVM mapped the 64 MiB by 32 huge pages both before the tracking and after it.

We had believed that tracking costs one fault for each written page, as it does a process. But a scan that protects tells KVM that its whole range has changed, and KVM drops
every mapping there. The last passes of a move come a millisecond apart, so a guest would have faulted on nearly every access. A harvest under KVM now protects only where
it has just found writes. That leaves two faults for a page that is read and then written, against QEMU's one.

Writes that are scattered densely still cost 16 times what QEMU's log does. A call for each page would cure that, but each call interrupts every vCPU. The gap of 32 pages at which a call
pays is a guess, and needs real hardware.
