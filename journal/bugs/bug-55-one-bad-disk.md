# Bug 55: one member with a bad disk keeps two sound ones from serving

**State.** Fixed. One slow start, below, is bounded but not explained.

## How it showed

After a power cut, the member with the best log had a read-only, damaged or hung disk. It was chosen as the founder, ended, was restarted and
was chosen again, or it said "founding" for ever. A read-only follower made the leader change the seats 133 times in 15 s.

## The cause

A member that was alive and could not work counted as one that could.

## The fix

Such a member says that it is `unfit`. It stays up, so that it counts as present ([bug 1](bug-01-one-lost-disk.md)), and the others go on without it. It is unfit:

- while its disk is full or read-only;
- for 12 s, and until any founding is over, after it has failed to found, to keep a replica, or five times to take a seat;
- likewise if its process has ended in three foundings in a row, as some damage to a database makes it do;
- while it is not serving, and has written nothing for 10 s in one step or while catching up, or for longer if its database is large. If it was only slow, it carries on.

A member with a damaged database then rejoins by itself. With a read-only or damaged disk the store served after 0.4 to 1.3 s, and with a hung one
after 10.6 s (one run each, on a busy machine).

[An audit](../audit.md) once saw a founding take 11 s. That is twice etcd's time limit for a proposal, but the cause was not traced. The others would now pass over such a founder after 10 s.

## What it cost

At first any founding that took over 10 s was passed over. An independent review lost a write by that: see [bug 1](bug-01-one-lost-disk.md#what-an-independent-review-found).
A lone member with a damaged database no longer ends, but stays up and says why it does not serve.

## Tests

`TestTwoSoundMembersServeBesideOneWhoseDiskHasFailed`, `TestAMemberWithAReadOnlyDiskStepsAside`, `TestNoWriteIsLostWhenEveryDiskFills` and `roster.TestNext`.
