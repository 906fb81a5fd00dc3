# Bug 861: a local disk that only the next boot has keeps a domain from moving

Open. It was a lead of an independent review of local disks. A fix was made, lost data, and was undone.

**How it shows.** After `virsh attach-disk --config`, a running domain is refused.

**Cause.** A live move copies only the files that QEMU has open.

**The first try** took such a disk along under the same label. QEMU logs no write to it, so every round checked its inode, size and time of writing. An independent review lost data with that in two ways:

- The disk was detached after a preparation, and given to another domain. The drain still took it, and the return deleted it.
- An idle program had the disk open. Its later writes went to the spare.

**The second try** listed these disks again under libvirt's job. Before the pause it locked each, and checked by a lease that nobody had it open. The review's cases then passed, once each.
It was left out, because nobody had reviewed it, and the bug is only a refusal.

**Test.** `TestALocalDiskOfTheNextBootMovesWithItsRunningDomain` is marked.
