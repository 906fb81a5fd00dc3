# Bug 1: one empty or old store disk of three loses confirmed writes

**State.** Fixed. A change of members had a gap of its own: see [bug 76](bug-76-a-list-with-no-sound-disk.md).

## How it showed

An independent review left one member behind, emptied or rewound a second, and paused the third for a few seconds. The first two
founded a new incarnation without the latest writes. The third then joined it, and deleted the last copy. Growing from three members to five
lost writes with no bad disk, and members with different lists served two stores.

## The cause

Any majority could found a cluster. A disk that may not vote in Raft still voted for the founder.

## The fix

A confirmed write is on a majority of the disks. If at most a minority are bad, a sound one has it, but nobody can tell which. So the founder
must see them all. `internal/store/roster/founding.go` has the rules.

- **Every member must be present,** with the same list. So must the former members that the best disk names; each disk now records its list. If
  a former member has the best disk, the founder fetches its records.
- **An unfit member is present,** and is one of the bad minority ([bug 55](bug-55-one-bad-disk.md)). The store still waits for it if it is known that
  more are bad: beside an empty disk, or if its log shows a confirmed write that the others lack.
- **The comparison must stay true.** The founder sees the same tickets in two polls, and makes its first majority only of those tickets.
- **No clock ranks the disks.** A majority note a new epoch before anyone is seated in it, and the next founder goes above every note.
- **A restore takes effect once,** even if the restored disk is rewound to that moment. Each disk names the restore from which it descends.
- **A replica that the new cluster does not cover is set aside,** and never deleted.
- **`ferry store begin --without`** lets a majority go on, and says what may be lost.

One majority needs nobody else: members that left their cluster without restarting. Their disks cannot be old, so Raft's own rule holds. That is how the store
goes on when its leader is revoked.

## What it cost

- **Availability.** If a majority has restarted and a member is dead, the store waits for that member or for an operator, where it used to serve after 3 to 8 s. That includes
  a restart of one member of three while another is dead, and the death of one in the moment in which another rejoins. VMs run on, and none moves.
  If the absent member was only frozen or cut off, the same incarnation now carries on when it returns.
- Shrinking needs the departing members to run once more, and a changed address needs `ferry store begin`.
- A replica that is set aside takes 130 MB or more until an operator deletes it. Every restore leaves one on each member.
- Members' reports and `kept.json` have new fields, and there is a `memo.json`. Older members ignore them, and found by the old rule until they are upgraded.

## What an independent review found

- **A slow founder was passed over,** like a bad disk, after 10 s. With one old disk and one member behind, that lost a confirmed write, in 2 of 2 runs.
  A member is now stuck only if it has written nothing for 10 s, and for a second more for each 8 MiB of its database. So a hung disk with a large ledger
  holds the store up for longer. `TestASlowFounderIsNotTakenForABadDisk` shows it. Five members with 600,000 VMs on four busy cores
  then served after 78 s and 34 s, and none was called unfit.
- **Every command advised checking that a majority of the members were running,** while they were, and were waiting for the last. Commands now point to `ferry store status`,
  and each member's refusal and `/healthz` say for whom it waits (`TestAWaitingStoreTellsItsCallersWhatToDo`, `TestEveryMemberNamesOnlyTheMissingOneAndTheWayOn`).
- **A member that was still starting counted as having noted the new epoch,** as one of an older release does (`TestAMemberThatHasJustStartedHasNotedNoEpoch`).
- **Two members whose disks could not be old waited for a dead third,** and a drain failed. The leader had died just as a restarted member caught up. A disk that was full for a while did the same. They now leave
  their cluster and begin again, after 6 s (`TestTheStoreOutlastsAFullDiskBesideADeadMember`, `TestNext`).
- **A drain stops if one member is dead for good and another restarts,** even with its own disk. That wait is needed as things are: the survivor sees the same as if it had been cut off,
  the other two had written, and one of them had come back with an old disk. The way to shorten it is for the leader to retire a dead member's seat, so that the survivor is in every quorum. The exception for
  a majority that has not restarted would then have to go, since its quorum need not include the survivor. That was not attempted.
  A member that is stopped gently could instead tell the survivor how far its disk had come. That was only considered: it would not cover a crash, and the survivor would have to prove that the member had not voted since.
  With five members and one of them silent, a restarted member took 9 to 25 s to vote again (4 runs, on a busy machine), and the loss of a third in that time stops the store too.

A second review checked those mends. The last only lets a member leave its cluster sooner, which is always safe; the rule for founding is as it was. It found one older gap:

- **A founding that failed could outrank one that served,** with five members and no bad disk. Two founders could not see each other. Two members wrote their disks under
  the higher epoch, the other three served under the lower, and the next founding lost their writes. A member that has noted an epoch now joins no founder below it, and that founder
  begins again. `TestAFoundingThatFailedOutranksNoConfirmedWrite` shows it in the roster's model; it was not seen with real members. Three members cannot meet it.
  Two such founders could also take the same epoch, if their clocks were behind (`TestRivalFoundersNeverShareAnEpoch`).

## What no rule can cover

Two bad disks of three can lose writes.

## Tests

- `TestOneLostDiskLosesNoConfirmedWrite`, `TestGrowingTheStoreLosesNoConfirmedWrite` and `TestMembersWithDifferentListsNeverServeTwoStores` are the review's.
- `TestShrinkingTheStoreLosesNoConfirmedWrite`, `TestAShorterListMakesNoSecondStore` and `TestARestoreHoldsIfTheOtherMembersStartFirst`.
- `TestAMinorityOfBadDisksLosesNoWrite` plays the roster against a model with writes, stale polls and random clocks. It fails if a majority may found, or if epochs are not noted.
- `TestHistories` plays real members. Each history leaves writes on a bare majority, spoils one of its disks and hides the rest. 200 of them, with
  584 incarnations, lost nothing (`-histories 200 -seed 1000`). With a majority allowed to found, 2 of 2 lost writes. The same 200 were played again after the mends above and bugs 76, 88 and 89,
  on three overloaded cores: 595 incarnations, and nothing lost.
- Four stories of `TestRecovery` expected a majority to go on. Each now checks that the store waits, and then what both ways on lead to.
