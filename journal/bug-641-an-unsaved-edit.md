# Bug 641: an evacuated domain lacks a confirmed edit

**Found by** a review of Ferry's stated limits, as K1.

**How it showed.** A domain was edited in its host's last seconds, or while no controller reached that host. It was evacuated without the edit.

**Cause.** Nothing showed whether the ledger's copy was current.

**Fix.** The agent watches libvirt's files, and writes a digest of them beside the domain's image log. An evacuation whose copy has another digest needs `--lose-state`.
The definition itself is not written there, because it holds secrets, and QEMU's user can write that directory.

**What stays.** libvirt has no hook for an edit. So one is missed if the agent is dead, if the power fails before the digest is written, or if the domain has no image log. UEFI variables are polled.

**Cost.** One more file for each domain on shared storage.

**Tests.** `TestNoEvacuationDropsAnEditThatTheLedgerHasMissed`. `TestNoEvacuationDropsAnEditThatNoAgentHasSeen` is marked, and shows the rest.

Each new test has passed one to three times on a loaded machine, with QEMU 7.2 and without KVM.
