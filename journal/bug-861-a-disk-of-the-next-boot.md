# Bug 861: a local disk that only the next boot has keeps a domain from moving

Fixed. It was a lead of an independent review of local disks.

**How it showed.** After `virsh attach-disk --config`, a running domain was refused.

**Cause.** A live move copied only the files that QEMU had open.

**Fix.** Such a disk and its local bases go along, under the same label. QEMU logs no write to it, so every round, the pause's too, checks that its inode, size and time of writing are unchanged.
A change restarts the attempt. A disk that is optional, or that the domain has open by another name, is judged as before.

**Cost.** One more reading of the definition for each move of a domain, and a `stat` of each such disk in the pause.

**Test.** `TestALocalDiskOfTheNextBootMovesWithItsRunningDomain` failed without the fix.
