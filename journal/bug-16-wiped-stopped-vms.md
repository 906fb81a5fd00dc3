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

**What no fix can cover.** Old bytes that are copied into an image look like any other edit that an operator makes while the VM is stopped. A guest that crashed has marked nothing, so a rollback within its last run
looks like writes that the crash lost. Nor can a device, or a file system without extended attributes, be marked. A network with no VM is lost if the controllers lose their disks with the store's, since no copy of it is then left.

**An independent review found** that a host could not put a stop back over a restored record whose unsigned settings differed from its own, and then dropped its copy. That is mended.
It found no way to a second copy, on real processes too, nor by reading to an invented VM: a record that is put back needs a controller's permit, and no VM boots from it until every host has reported.

**Three more parts** have been fixed since.

- A wipe forgot a VM that was `lost`. A host now keeps the record of every VM that Ferry runs there, until the VM leaves or is deleted. One that has died comes back `stopped`: only a running copy may claim a route.
  At first that also overruled a restored record that had the VM on that host, which `TestTheRunbooksCuresForHosts` found. Such a VM stays `lost`, unless its host knows of later settings or a later disk (`TestARestoreDoesNotMakeALostVMAStoppedOne`).
  A libvirt domain that does not run has to be adopted again.
- A VM that was deleted while its host was away came back after a wipe. The ledger now notes each host that is away when a VM is taken from it or deleted (`controller/census/absences.go`). The controllers
  keep that VM's tombstones on their disks, and put them back, until the host has heard. A copy that still runs there is then a stray, as it would be without the wipe.
- A stopped VM that a drain had just given to another host was on no host's disk until the next poll. The old host now keeps it until the new one has been told to.

**A second review** found that such a stray could not be discarded once the store had begun again, so that its host never vouched, and after a wipe nothing could be created. `ferry vm discard` did not take the store's own refusal of the claim
for a refusal, and now does, if the reason is that the VM was deleted (`TestADeletedVMsCopyCanBeDiscardedAfterAWipe`). On real processes, a lost VM that had been started elsewhere was put back by its old host, could not be started again, and yielded to the running copy.

**Still open.** A VM that does not run is forgotten if the store is wiped and its host never returns with its disk. This entry once said that no fix is possible, but the controllers could be a third witness.
That has not been tried: their one file is rewritten for each batch of moves, and 120,000 records would need a store of its own. See `TestAStoppedVMOutlastsAWipeAndTheLossOfItsHost`.

**Cost.** One synced file for each stop and boot, and in the background for each move and claim. A digest for each stopped VM in each poll. One more read of the store for each deletion. Booting from a rolled-back snapshot needs `--new-disk`. A VM that release 0.1 booted gets generations from its next boot on.

**Tests.** `TestAHostPutsBackAStoppedVMThatTheStoreHasLost`, `TestAStoppedVMsRecordFollowsItToAnotherHostAndEndsWithIt`, `TestAStoppedVMIsPutBackUnlessTheStoreKnowsBetter`,
`TestAHostPutsBackAVMThatHadDiedBeforeTheStoreLostIt` and the three after it, `TestAVMThatWasDeletedWhileItsHostWasAwayStaysDeletedThroughAWipe`, `TestAVMThatWasTakenFromAnAbsentHostAndThenDeletedStaysDeleted`,
`TestADrainedHostKeepsAStoppedVMsRecordUntilTheNextHostHasIt`, `TestANetworkWithNoVMOutlastsAWipeUnlessItWasDeleted`, `TestADiskThatWasRolledBackIsRefused`, and on real processes `TestAStoppedVMOutlastsADrainAndAWipe`
and `TestAVMDoesNotBootFromAnImageThatWasRolledBack`.
