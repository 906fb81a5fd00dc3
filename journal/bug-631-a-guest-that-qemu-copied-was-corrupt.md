# Bug 631 (K10): a guest that QEMU 10 had copied found its memory corrupt

**State:** open. It has not been reproduced, and has no test.

**How it showed.** [An independent review](data-plane-review.md) saw it once, before the relay. The guest was emulated, and had two NUMA nodes and free page reporting.

**A suspect.** After it has read its log of writes, QEMU must reset an emulated guest's TLB. In version 10.0, `cpu_physical_memory_sync_dirty_bitmap` passes an offset in the block where an address among all blocks is wanted.
By reading, it so resets the first block's entries each time, and can miss writes to a second node. That code runs only without KVM, and Ferry refuses such a domain by default.

**The attempt.** An emulated guest compared a count in a register with one in a page, on QEMU 10. The page was in its only node, in the first of two, or in the second.
No count was wrong after 12 runs of `virsh migrate`, or after 6 moves through the relay. So the suspect is not confirmed, and we do not know whether `virsh migrate` does the same.

**Left to try.** One page may always go in the last pass, which would hide the fault. Use many pages and many passes, or a Linux guest.

**Nothing was changed.** A domain with KVM that QEMU copies still moves unverified. No known cause supports a narrower refusal than that of every such domain.
