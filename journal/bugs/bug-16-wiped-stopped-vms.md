# Bug 16: a wipe loses stopped VMs

**State:** fixed.

**How it showed.** By reading, and then in tests. After a wipe, stopped VMs and the networks that had no running VM were gone, and their addresses could be given out again.
A disk image that had been rolled back still passed for the VM's own.

**Cause.** A host removed a VM's stop note once the ledger had the stop. Only the store knew of a network with no VM. A disk's mark never changed.

**Fix.**

- A host keeps the record of each VM that is shut down on it (`agent/localvm/stopped.go`). Each poll tells it which those are, so the record follows a drain, a change of settings and a deletion,
  also to a host that was away. The host vouches under a new incarnation only once it has put them back.
- The record comes back stale, like one from a backup (`handover.PutBack`). It changes no route, and yields to a later permit, so a host that has missed the VM's start elsewhere does no harm.
- Each controller keeps the networks on its disk, beside the list of hosts (`controller/backup/networks.go`).
- A shutdown raises a generation in an attribute of the image, and the stop records it. No VM boots from an earlier one without `--new-disk`.

**What no fix can cover.** Old bytes that are copied into an image look like any other edit that an operator makes while the VM is stopped. A guest that crashed has marked nothing, so a rollback within its last run
looks like writes that the crash lost. Nor can a device, or a file system without extended attributes, be marked. A network with no VM is lost if the controllers lose their disks with the store's, since no copy of it is then left.

**An independent review found** that a host could not put a stop back over a restored record whose unsigned settings differed from its own, and then dropped its copy. That is mended.
It found no way to a second copy, on real processes too, nor by reading to an invented VM: a record that is put back needs a controller's permit, and no VM boots from it until every host has reported.

**Three more parts** have been fixed since.

- A wipe forgot a VM that was `lost`. A host now keeps the record of every VM that Ferry runs there, until the VM leaves or is deleted. One that has died comes back `stopped`: only a running copy may claim a route.
  At first that also overruled a restored record that had the VM on that host, which `TestTheRunbooksCuresForHosts` found. Such a VM stays `lost`, unless its host knows of later settings or a later disk (`TestARestoreDoesNotMakeALostVMAStoppedOne`).
  A libvirt domain that does not run has to be adopted again.
- A VM that was deleted while its host was away came back after a wipe. The ledger now notes each host that is away when a VM is taken from it or deleted (`controller/backup/absences.go`). The controllers
  keep that VM's tombstones on their disks, and put them back, until the host has heard. A copy that still runs there is then a stray, as it would be without the wipe.
- A stopped VM that a drain had just given to another host was on no host's disk until the next poll. The old host now keeps it until the new one has been told to.

**A second review** found that such a stray could not be discarded once the store had begun again, so that its host never vouched, and after a wipe nothing could be created. `ferry vm discard` did not take the store's own refusal of the claim
for a refusal, and now does, if the reason is that the VM was deleted (`TestADeletedVMsCopyCanBeDiscardedAfterAWipe`). On real processes, a lost VM that had been started elsewhere was put back by its old host, could not be started again, and yielded to the running copy.

**A host that never returns with its disk** still took its VMs with it. The controllers are now a further witness (`controller/backup/register.go` and `putback.go`).

- Each keeps a *register*: a log of the records of the VMs that Ferry boots, which follows the ledger while that is whole, and takes only [later settings](bug-138-settings-between-two-wipes.md) while it is not.
- Once every host has reported or is fenced, and before the ledger is taken for whole, each controller puts back what is missing, with `handover.PutBack`. So none of those VMs runs, and nothing of theirs has been given out.
  They come back stopped and stale, like a host's. Each write depends on the census as the controller has just read it, so one that was held up writes nothing late. No host supplies any part of a record.
- Every deletion raises a mark in the census, on the leader's disk and in the heralds' signed lists, before it is confirmed. A register that is older than the highest mark is not used at all.
  A deletion also raises the edition by a million, since a leader that had missed it could otherwise hide the heralds' list behind editions of its own.
- Deletions since the store began again are covered by tombstones. Their sequence is not enough, as it may be that of a backup's record, so a tombstone with the VM's name and MAC rules it out.

No fix can cover the loss of every controller that has seen the last deletion, other than by risking a deleted VM. In the other direction, a deleted VM comes back, stopped, if one controller missed the deletion and every
controller and host that heard of it has lost its disk or is fenced. A deletion that was never confirmed, or that an older controller made during an upgrade, leaves no mark until the next one.
Two cases are refused by choice: a controller that returns only after the ledger is whole, and a VM that was created with the name and the chosen MAC of one whose tombstone the store still has.

**A deletion between two losses** was the last part. If a VM was deleted while the ledger was not whole, and the store began again before it was, every register was older than the mark, and nothing was put back.
To raise the register's mark meanwhile would let one that had missed an earlier deletion pass for current. So the mark rises as before, and an *interim* goes with it, in the census, on the controllers' disks and in the
hosts' lists (`controller/recovery/deletions.go`). It names the VMs that were deleted meanwhile, and gives the last deletion that it does not cover. A register that has that one puts back all but the named VMs.
Two interims merge into all their names and the later of those deletions. A mark that comes without an interim is such a deletion itself, so one that is dropped or heard of late only puts registers out of use.

The interim ends when the ledger is whole, and the registers follow within half a second. It also ends beyond 5,000 VMs, so that the census fits its document. A second loss in that half second, or after that many deletions,
still puts nothing back. A VM that a partly refused `ferry vm delete` has named counts as deleted.
An independent review repeated this part on real processes, with three losses in a row: wipes, restores, and wipes between which the leader lost its disk while the other controller was away. The dead host's VM came back each time, and the deleted one never.
A controller that had also missed a deletion from the whole ledger put back nothing.

An independent review found a second case on real processes, which is fixed. A VM is deleted while the host that had it last is declared down, and its record names an earlier host: it is a backup's, or that of a register which stood still
while the VM moved. The tombstone is just above that record, and so below the host's permit. When the host returned, it put the VM back, stopped. A higher sequence would also lock out a newer VM with that MAC.
So such a tombstone now has a serial that covers every earlier permit, and the store lets no host put back a stopped VM of that name under one (`TestAVMThatIsDeletedAfterARestoreIsNotPutBackByALaterHost`). A copy that still runs can claim its record as before.
Both cases were then repeated on real processes, also with one more wipe before the host returned, and the VM stayed deleted. That host's other VM came back, as did a new VM with the deleted one's name and MAC.

That review found no other flaw with a frozen keeper, a dead agent, a false fence, a VM in doubt, audits before the fence, or a random mix of lost hosts, lost controllers' disks, wipes and restores.

**A rotation of the authority** was suspected, by reading, of leaving the old signature in a host's record of a VM that does not run. It does not, since the last step restarts each agent, which then reads those records again
(`TestAVMThatDoesNotRunIsPutBackWithTheNewAuthoritysSignature`). A restore across a rotation did, which is [bug 102](bug-102-a-restore-across-a-rotation.md). By reading, a host that was off from before a rotation until after a wipe is refused, and its VMs then depend on the registers.

**Cost.** One synced file for each stop and boot, and in the background for each move and claim. A digest for each stopped VM in each poll. One more read of the store for each deletion. Booting from a rolled-back snapshot needs `--new-disk`. A VM that release 0.1 booted gets generations from its next boot on.
A register has about 1 kB for each VM. It is written afresh when a controller starts, after the store begins again, and when it has doubled; otherwise it gets at most two synced appends a second, and one for each creation or deletion.
A deletion also waits for the heralds. The ledger becomes whole up to half a second later, or 30 s if a controller has died since the store began again.

**Tests.** `TestAHostPutsBackAStoppedVMThatTheStoreHasLost`, `TestAStoppedVMsRecordFollowsItToAnotherHostAndEndsWithIt`, `TestAStoppedVMIsPutBackUnlessTheStoreKnowsBetter`,
`TestAHostPutsBackAVMThatHadDiedBeforeTheStoreLostIt` and the three after it, `TestAVMThatWasDeletedWhileItsHostWasAwayStaysDeletedThroughAWipe`, `TestAVMThatWasTakenFromAnAbsentHostAndThenDeletedStaysDeleted`,
`TestADrainedHostKeepsAStoppedVMsRecordUntilTheNextHostHasIt`, `TestANetworkWithNoVMOutlastsAWipeUnlessItWasDeleted`, `TestADiskThatWasRolledBackIsRefused`, and on real processes `TestAStoppedVMOutlastsADrainAndAWipe`
and `TestAVMDoesNotBootFromAnImageThatWasRolledBack`.
For the registers: `TestAStoppedVMOutlastsAWipeAndTheLossOfItsHost`, those in `cli/register_test.go`, `backup/register_test.go` and `recovery/deletions_test.go`, and on real processes `TestAVMOutlastsAWipeTogetherWithItsHost`.
