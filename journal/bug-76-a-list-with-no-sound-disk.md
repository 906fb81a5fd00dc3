# Bug 76: a new list of members that keeps no sound disk begins an empty store

**State.** Open.

## How it showed

An independent review of [bug 1](bug-01-one-lost-disk.md) shrank a store from three members to one, and emptied the disk of the one that stayed. It served an empty
store at once, while the two that were leaving held the records. A list that keeps none of the former members must do the same, with no bad disk at all. So may a
second change that is made before every member has caught up with the first.

## The cause

A founder learns who the former members were only from the disks of the present ones. If those are empty, all that it sees is what it sees in a new installation,
or after a wipe of the whole store, and in both of those it must begin by itself.

## The fix to try

No rule among the members can tell these apart, since those that leave may not be running yet. The operator must say it: a setting that names the former members, which the
founder adds to those that the best disk names. It was not attempted.

The former members' disks are left as they were. [The guide](../docs/install.md#change-the-members) now begins with a backup, and has the records checked before those disks are deleted.

## Tests

`TestAnEmptiedMemberWithAListOfItsOwnLosesNoConfirmedWrite` is expected to fail.
