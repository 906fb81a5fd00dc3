# Bug 762: another domain's stalled share holds up local disks

Fixed. An independent review of local disks found it. [The fix of bug 506](bug-503-to-506-the-wrong-file.md) had caused it.

**How it showed.** A shut-off domain had an image on a share that had stalled. No VM with a base image could arrive on its host, and no stopped guest could leave, even after `virsh undefine`.

**Cause.** The search for an image's other users read the header of every domain's every image. When it was given up, it still held the lock that the next search needed.

**Fix.** The search follows each path one name at a time, and asks each share on the way for a `statfs`. It passes over the files behind one that has not answered for 2 s. A search that is given up holds no lock.

Refusing at once, with the share's name, was considered. One dead share would then still keep every local disk on its host.

**Cost.** While a share is stalled, Ferry cannot see that an image there depends on a local file, as its base or its data file. It never could for another host's image on that share.
A template that leaves for that reason keeps its bytes, and a return brings them back.

**Test.** `TestAStalledShareOfAnotherDomainHoldsUpNoLocalDisk` failed without the fix.
