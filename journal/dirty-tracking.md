# Finding and carrying dirty pages

**Decision.** Ferry finds dirty pages with asynchronous userfaultfd write-protection and `PAGEMAP_SCAN`, which needs no help
from the hypervisor. It reads pages with `pread`, and places new pages with `UFFDIO_COPY`.

## The problem

The copy engine must find every page that a VM writes without the VM's help, under any hypervisor, and carry 1.25 GB/s on
about a core at each end.

## Tracking

`PAGEMAP_SCAN` reads the written pages and protects them again in one step. We did not build the alternatives. Soft-dirty
bits are cleared for a whole process at once and not together with the read, so a write can fall between the two. Synchronous
userfaultfd stops the writer until the agent answers, so a dead agent would stop the VM. KVM's dirty log exists only under
KVM.

These times are for one thread and 1 GiB, on a 32-vCPU Xeon VM with Linux 7.3, from one run each.

| | |
| --- | --- |
| a write to a protected page | 0.6 µs |
| protecting it all | 4 ms |
| scanning it clean, in one call | 0.22 ms |
| the same, in calls of 2 MiB | 0.57 ms |

Memory is scanned in pieces, called *stripes*. A stripe is 2 MiB in a small VM, and larger in a large one, so that the scan
during the pause takes about a thousand calls.

## Reading and writing

| ms per GiB | | |
| --- | --- | --- |
| read | through a mapping, first time; again | 143; 99 |
| | `pread` of 256 KiB; of 4 KiB | 161; 233 |
| | `process_vm_readv`, 64 scattered pages | 178 |
| write new pages | through a mapping | 1,121 |
| | `pwrite`, then mapping them in the VM | 334 + 112 |
| | `UFFDIO_COPY` of 256 KiB; of 4 KiB | **310**; 425 |
| | the same, into memory that the machine had never touched | 2,014 |
| write again | `pwrite` of 4 KiB | 261 |

We had guessed that both ends would map the memory. For reading, a mapping is a little quicker, but reading a hole through
one allocates it, and a VM that dies turns a read into SIGBUS. `pread` costs 0.05 of a core more at 10 Gb/s and has neither
problem. For writing, a mapping is the slowest by far. `UFFDIO_COPY` allocates, copies and maps the page in the hypervisor in
one step, with no zeroing, through the descriptor that tracking needs anyway. We therefore dropped the planned step of
allocating memory ahead of the stream, and the VM takes no faults when it resumes.

Untouched memory fills at only 0.5 GB/s a thread. That, and not the cipher, is why a move has four parallel connections
(*channels*), and [a large VM's move](large-vms.md) has more.

A channel's send buffer limits the queue at a switch. With a buffer that holds one millisecond of the path's rate, a first
pass of 3 GiB ran at 1,135 and 1,132 MB/s on a busy machine, because the link is idle while the sender waits for a CPU. With
three milliseconds it ran at 1,202 and 1,221 MB/s, of the 1,238 MB/s that the link carries. Later passes keep the smaller
buffer, because pages go stale while they wait in it.

## The order of pages

Each stripe is scanned and protected when its turn comes, not at the start of the pass. Then every page sent turns a dirty
page clean, which is the best that any order can do for a VM that writes uniformly. At a dirty rate r and a bandwidth B, the
move sends −ln(1 − r/B) ÷ (r/B) times the VM's memory. The first pass also leaves out pages that were written before their
turn, which for a skewed writer are the hot ones. Ferry therefore needs no table of how hot each page is.

## Identity

Both ends keep a hash for each page and their sum, so the pause hashes only its own pages. That digest cannot see a
write that tracking missed, so after the commit the source hashes its whole frozen copy.
`TestOnlyTheWholeMemoryCheckSeesALostPage` shows the digest passing and that check failing.
The destination's digest is [read from its memory](destination-digest.md).
