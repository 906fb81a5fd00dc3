# Bug 790: a discarded copy that cannot end keeps its VM from the host

**Found by** `TestADiskOnNFSSurvivesItsServersFaults`, in [a run on real hosts](../runs-on-real-hosts.md).

**How it showed.** A destination with a prepared copy lost its path to the NFS server, and the move aborted. The drain's next two attempts were refused
with "r1h0 has no room: the host still holds another copy of db", and its report never named the storage. The guest ran on at its source.
A second run without the fix passed that step, so what the drain reports depends on timing.

**Cause.** The killed QEMU could not exit: in that second run its stack was `do_exit`, `nfs_file_release`, `nfs4_do_close`. A discarded copy's memory may
become a spare only once its hypervisor has gone. `keepSpare` waited for that with no limit, and held the VM's reservation meanwhile.

**Fix.** The wait ends after 10 s, and 1 s more for each GB. The copy is then removed like one that leaves no spare: its name is free, and its memory
counts as used until it has ended. The next attempt gets as far as the check of the storage. We also considered checking the storage whenever a
reservation fails, which would mend the message and leave the wait.

**Cost.** A copy that takes longer than that to end leaves no spare, so the VM's next move there sends all its memory.

**Test.** `TestADiscardedCopyThatCannotEndDoesNotKeepItsVMAway` failed without the fix, and passed 20 runs of 20 with it, on loaded cores.
