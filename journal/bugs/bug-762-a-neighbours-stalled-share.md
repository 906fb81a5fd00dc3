# Bug 762: another domain's stalled share holds up local disks

Fixed. An independent review of local disks found it. [The fix of bug 506](bug-503-a-replaced-base.md) had caused it.

**How it showed.** A shut-off domain had an image on a share that had stalled. No VM with a base image could arrive on its host, and no stopped guest could leave, even after `virsh undefine`.

**Cause.** The search for an image's other users read the header of every domain's every image. When it was given up, it still held the lock that the next search needed.

**Fix.** The search follows each path one name at a time, and asks each share on the way for a `statfs`. It passes over the files behind one that has not answered for 2 s. A search that is given up holds no lock.

Refusing at once, with the share's name, was considered. One dead share would then still keep every local disk on its host.

**That fix let a template leave a clone on the stalled share.** An independent review showed it twice. Each agent now keeps a list of its VMs' base images on its own drive (`agent/clones.go`), and goes by that for a VM whose chain has stalled.
It reads a VM's headers within a second of a new or edited definition, and all of them every five minutes.

**Cost.** Those readings. A clone is still missed if its share has not answered once since it was defined, or if `qemu-img rebase` made it a clone in the last five minutes before the stall.
Ferry never sees another host's image on that share. A template that leaves keeps its bytes, and a return brings them back.

**Tests.** `TestAStalledShareOfAnotherDomainHoldsUpNoLocalDisk` and `TestATemplateStaysWithACloneWhoseShareHasStalled` each failed without its fix.
