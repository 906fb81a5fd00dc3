# Bug 2165: a snapshot that is deleted as a stopped domain's disk leaves comes back

**State:** fixed, unless the deletion goes round the door.

**How it showed.** An independent review of libvirt's clients froze the destination's agent in the handover of a stopped domain's local disk, and deleted a snapshot on the source.
virsh and the drain both exited 0, and the destination had the snapshot.

**The cause.** The source compares the domain's records once, after it has made libvirtd refuse to write the definition. A snapshot's or a checkpoint's record is another file, which libvirtd still changed.

**The fix.** While a stopped domain is so held, the door refuses every change but an undefine and those of its flags, which follow later. The source waits for any change that is under way before it compares.

**The cost.** Such a command fails during the handover, as an edit does. The handover waits up to 15 s for a command, and the attempt then fails.

**Test.** `TestNoSnapshotComesBackThatWasDeletedAsItsDiskLeft`.
