# Bug 631 (K10): a guest that QEMU 10 had copied found its memory corrupt

**State:** reproduced without Ferry. It is a fault of QEMU 10 without KVM, and Ferry refuses such a domain by default.

**How it showed.** [An independent review](../data-plane-review.md) saw it once, before the relay. The guest was emulated, and had two NUMA nodes and free page reporting.

**A suspect.** After it has read its log of writes, QEMU must reset an emulated guest's TLB. In version 10.0, `cpu_physical_memory_sync_dirty_bitmap` passes an offset in the block where an address among all blocks is wanted.
By reading, it so resets the first block's entries each time, and can miss writes to a second node. That code runs only without KVM, and Ferry refuses such a domain by default.

**The attempt.** An emulated guest compared a count in a register with one in a page, on QEMU 10. The page was in its only node, in the first of two, or in the second.
No count was wrong after 12 runs of `virsh migrate`, or after 6 moves through the relay. So the suspect is not confirmed, and we do not know whether `virsh migrate` does the same.

**The second attempt** used two plain QEMUs of version 10.0.13, with neither libvirt nor Ferry. The guest kept the count in 64 pages. With a downtime limit of 100 ms nothing went wrong in 15 migrations, probably because they made too few passes.
So the limit was 1 ms until QEMU had read its log ten times.

| Accelerator | The pages are in | Migrations that left a wrong count |
| --- | --- | --- |
| TCG | the only node | 0 of 5 |
| TCG | the first of two nodes | 0 of 5 |
| TCG | the second of two nodes | **5 of 5** |
| KVM | the second of two nodes | 0 of 5 |

That fits the suspect, and needs no free page reporting.

**Nothing was changed.** Only `--move-emulated-domains`, which is for labs, lets such a domain move. A domain with KVM that QEMU copies still moves unverified, and its dry run and its outcome say so. To refuse those would stop drains for no known fault.
