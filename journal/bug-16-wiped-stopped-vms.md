# Bug 16: a wipe loses stopped VMs

**State:** fixed in part.

**How it showed.** By reading, and then in tests. After a wipe, stopped VMs and the networks that had no running VM were gone, and their addresses could be given out again.
A disk image that had been rolled back still passed for the VM's own.

**Cause.** A host removed a VM's stop note once the ledger had the stop. Only the store knew of a network with no VM. A disk's mark never changed.

**Fix.**

- A host keeps the record of each VM that is shut down on it (`agent/localvm/stopped.go`). Each poll tells it which those are, so the record follows a drain, a change of settings and a deletion,
  also to a host that was away. The host vouches under a new incarnation only once it has put them back.
- The record comes back stale, like one from a backup (`handover.PutBack`). It changes no route, and yields to a later permit, so a host that has missed the VM's start elsewhere does no harm.
- Each controller keeps the networks on its disk, beside the list of hosts (`controller/census/networks.go`).
- A shutdown raises a generation in an attribute of the image, and the stop records it. No VM boots from an earlier one without `--new-disk`.

**What no fix can cover.** Each of these leaves no witness.

- A stopped VM is lost if its host is fenced as well as the store wiped, and a network with no VM if the controllers lose their disks too. So is a stopped VM that a drain has just given to
  another host, if the wipe comes before that host's next poll.
- Old bytes that are copied into an image look like any other edit that an operator makes while the VM is stopped. A guest that crashed has marked nothing, so a rollback within its last run
  is not noticed. Nor can a device, or a file system without extended attributes, be marked.

**An independent review found** that a host could not put a stop back over a restored record whose unsigned settings differed from its own, and then dropped its copy. That is mended.
It found no way to a second copy, on real processes too, nor by reading to an invented VM: a record that is put back needs a controller's permit, and no VM boots from it until every host has reported.

**Still open.** The review also found two parts for which a fix is possible, and has not been tried. Each has a test that is expected to fail.

- A VM that was deleted while its host was away comes back stopped, if the store is wiped before that host returns. The controllers could keep such a tombstone on their disks until the host has heard of it.
  See `TestAVMThatWasDeletedWhileItsHostWasAwayStaysDeletedThroughAWipe`.
- A VM that is `lost` has neither a copy nor a kept record, so a wipe forgets it. Its host could keep the record of every VM that it owns. See `TestAHostPutsBackAVMThatHadDiedBeforeTheStoreLostIt`.

**Cost.** One synced file for each stop, and a digest for each stopped VM in each poll. Booting from a rolled-back snapshot needs `--new-disk`. A VM that release 0.1 booted gets generations from its next boot on.

**Tests.** `TestAHostPutsBackAStoppedVMThatTheStoreHasLost`, `TestAStoppedVMsRecordFollowsItToAnotherHostAndEndsWithIt`, `TestAStoppedVMIsPutBackUnlessTheStoreKnowsBetter`,
`TestANetworkWithNoVMOutlastsAWipeUnlessItWasDeleted`, `TestADiskThatWasRolledBackIsRefused`, and on real processes `TestAStoppedVMOutlastsADrainAndAWipe`
and `TestAVMDoesNotBootFromAnImageThatWasRolledBack`.
