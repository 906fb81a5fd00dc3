# Bug 861: a local disk that only the next boot has keeps a domain from moving

Fixed. It was a lead of an independent review of local disks. A first fix lost data, and was undone.

**How it shows.** After `virsh attach-disk --config`, a running domain is refused.

**Cause.** A live move copies only the files that QEMU has open.

**The first try** took such a disk along under the same label. QEMU logs no write to it, so every round checked its inode, size and time of writing. An independent review lost data with that in two ways:

- The disk was detached after a preparation, and given to another domain. The drain still took it, and the return deleted it.
- An idle program had the disk open. Its later writes went to the spare.

**The fix** is the first try with these guards:

- Under libvirt's job, the source lists these disks again. If the list has changed, the attempt aborts, and the next one goes by the new list.
- As the move begins, and again before the pause, no other VM, domain or overlay may use such a disk.
- From then on it is locked as QEMU would lock it. Each round, and so the pause too, checks by a lease that no program has it open.

**What is left.** The file keeps its name until the move has settled, as a running disk does. A program that takes no lock, and opens it after the pause's last round, writes to the spare.

**Tests.** `TestALocalDiskOfTheNextBootMovesWithItsRunningDomain` was marked, and now also writes the disk just before the pause. `TestADiskOfTheNextBootStaysWithAnybodyElseWhoUsesIt` has both of the review's cases.
