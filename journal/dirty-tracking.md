# Finding and carrying dirty pages

## The problem

The mover must find every page that a VM writes without the VM's help, under any hypervisor, and carry 1.25 GB/s on
about a core at each end.

## Tracking

Asynchronous userfaultfd write-protection, read and re-armed in one step by `PAGEMAP_SCAN`. The alternatives were not
built. Soft-dirty bits are cleared for a whole process at once and not together with the read, so a write can fall
between the two. Synchronous userfaultfd stops the writer until the agent answers, so a dead agent would stop the VM.
KVM's log exists only under KVM.

One thread, 1 GiB, on a 32-vCPU Xeon VM with Linux 7.3, one run each:

| | |
| --- | --- |
| a write to a protected page | 0.6 µs |
| protecting it all | 4 ms |
| scanning it clean, in one call | 0.22 ms |
| the same, in calls of 2 MiB | 0.57 ms |

So stripes are 2 MiB in a small VM and grow with it, to keep about a thousand calls in the pause.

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

The guess was that both ends would map the memory. For reading, a mapping is a little quicker, but reading a hole
through one allocates it, and a VM that dies turns a read into SIGBUS. `pread` costs 0.05 of a core more at 10 Gb/s and
has neither problem. For writing, a mapping is the slowest by far. `UFFDIO_COPY` allocates, copies and maps the page
in the hypervisor in one step, with no zeroing, through the descriptor that tracking needs anyway. That removed the
planned step that allocates ahead of the stream, and the VM takes no faults when it resumes.

Untouched memory fills at only 0.5 GB/s a thread. That, and not the cipher, is why a move has four lanes, and [a large VM's](large-vms.md) more.

A lane's send buffer is what bounds the queue at a switch. With one millisecond of the path in it, a first pass of 3 GiB
ran at 1,135 and 1,132 MB/s on a busy machine, because a sender that waits for a CPU leaves the link idle. With three,
1,202 and 1,221, of the 1,238 that the link carries. Hot passes keep the smaller buffer: pages go stale in it.

## The order of pages

Each stripe is scanned and protected when its turn comes, not at the start of the pass. Then every page sent turns a
dirty page clean, which is the best that any order can do for an even writer: −ln(1 − r/B) ÷ (r/B) times its memory.
The first pass also leaves out pages that were written before their turn, which for a skewed writer are the hot ones.
That needed no table of heat.

## Identity

Both ends keep a hash for each page and their sum, so the pause hashes only its own pages. That digest cannot see a
write that tracking missed, so after the commit the source hashes its whole frozen copy.
`TestOnlyTheWholeMemoryCheckSeesALostPage` shows one passing and the other failing.
The destination's digest is [read from its memory](destination-digest.md).
