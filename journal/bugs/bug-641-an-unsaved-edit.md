# Bug 641: an evacuated domain lacks a confirmed edit

**Found by** a review of Ferry's stated limits, as K1.

**How it showed.** A domain was edited in its host's last seconds, or while no controller reached that host. It was evacuated without the edit.

**Cause.** Nothing showed whether the ledger's copy was current.

**Fix.** The agent watches libvirt's files, and writes a digest of them beside the domain's image log. An evacuation whose copy has another digest needs `--lose-state`.
The definition itself is not written there, because it holds secrets, and QEMU's user can write that directory.

A running domain's keeper looks at the same files each second. If the agent has not noted an edit by the second look, the keeper deletes the digest.
It does not write one, since two writers would need a lock, and it polls because a user has only 128 instances of inotify by default.

**What stays.** libvirt has no hook for an edit. So one is missed if neither the agent nor a keeper runs, if the power fails before the digest is written, or if the domain has no image log. UEFI variables are polled.

**Cost.** One more file for each domain on shared storage, and a read of the definition each second.

**Tests.** `TestNoEvacuationDropsAnEditThatTheLedgerHasMissed` and `TestNoEvacuationDropsAnEditThatNoAgentHasSeen`. `TestNoEvacuationDropsAnEditThatNoProcessOfFerrysHasSeen` is marked, and shows the rest.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.

**Closed by [the door](../door.md).** An edit now leaves an intent in the ledger, or withdraws the note on shared storage, before libvirt hears of it. If neither is possible it is refused. `TestNoEvacuationDropsAnEditThatNoProcessOfFerrysHasSeen` has lost its mark; see also `TestNoChangeIsMadeThatNothingCanRecord` and `TestAnIntentOutlivesItsHost`.
