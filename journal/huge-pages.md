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
`shmem_enabled=never`, which is Debian's default, so no host needs a setting; `deny` forbids it. The sweep is repeated every five minutes, for blocks that the guest has filled since.

We considered filling a staged copy through a mapping of huge pages, which takes 175 ms of CPU for each GiB against 430. It needs `shmem_enabled=advise`, and was not built.

**What still is registered between moves** is the blocks of the history's 16 windows: 32 MiB, or 64 if they straddle blocks, whatever the VM's size. Comparing the
contents of the sampled pages would need no registration, but would read 16 MiB four times a second for a VM of 64 GiB, where the scans take 80 µs.

Stand-ins stay on small pages, so that their zero pages stay holes.
