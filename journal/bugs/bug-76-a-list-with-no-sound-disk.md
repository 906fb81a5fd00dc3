# Bug 76: a new list of members that keeps no sound disk begins an empty store

**State.** Fixed.

## How it showed

An independent review of [bug 1](bug-01-one-lost-disk.md) shrank a store from three members to one, and emptied the disk of the one that stayed. It served an empty
store at once, while the two that were leaving held the records. A list that keeps none of the former members must do the same, with no bad disk at all. So may a
second change that is made before every member has caught up with the first.

## The cause

A founder learned who the former members were only from the best of the present members' disks. If those were empty, all that it saw was what it sees in a new installation,
or after a wipe of the whole store, and in both of those it must begin by itself.

## The fix

Each member keeps `members.json` beside its certificate, away from its data. It names the members of every list that the member has had since it last caught up.
`ferry join` writes the store's list there, so a new machine knows it too. The founder waits for all that any member names, as it does for those of the best disk,
and begins from the best of them all. A restored backup overrules them.

A list that keeps no former member is refused while those run, since they would never see it, and could begin again as a second store.

A setting by which the operator names the former members was considered. It would have lost the records whenever it was forgotten.

An independent review found that the members which had left could still begin a second store, if they restarted before they were disabled, and the one member that stayed
came back with its old list. A member that waits now also notes the list of any store that it sees serving.

## What it cost

A list that was mistyped counts as a former list. If the store must begin again before that member has caught up, it waits for the mistyped address, or for `ferry store begin`.
Reports have a new field, which older members ignore. A member of an older release writes no such file, so change the members only after an upgrade has ended.

## Tests

- `TestAnEmptiedMemberWithAListOfItsOwnLosesNoConfirmedWrite`. It used to end when the member served alone; it now also starts the former members, and requires the record.
- `roster.TestAFounderConsultsEveryFormerMember` has the other lists.
- `TestAMachineThatIsRewoundAcrossAChangeOfMembersMakesNoSecondStore`.
- `enroll.TestANewMemberOfTheStoreKnowsWhoHoldsTheRecords`.
