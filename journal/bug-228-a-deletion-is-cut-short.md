# Bug 228: a new leader does not finish a deletion

Fixed. The leader stores what it needs to finish a deletion before it removes the VM's record, and a repeated call goes on from that.

## The problem

`TestAVMThatIsDeletedAfterARestoreIsNotPutBack` failed once in 51 runs on a loaded machine: `vm delete` never succeeded. The refusal was not logged, and over 500 more runs did not repeat it.
Reading the code found one way to that end. A deletion removes the record, and then notes the hosts that are away and may keep it. If the leader's term ends in between, the client repeats its call, which finds no record:

- While the store recovers, the call was refused, because the name might be a forgotten VM's.
- At other times it succeeded, and noted no absence. After a wipe, no tombstone kept the absent host from putting the deleted VM back.

The tests in `cli/deletions_test.go` end the term at that instant, and both failed. The migration was a wrong guess: it does nothing while the store recovers.

## The options

| Option | Why not, or why |
| --- | --- |
| Take a tombstone with the VM's name as proof | A restored backup may have the tombstone of an earlier VM of that name. |
| Note the absence first | If the deletion then failed, a wipe would bury a VM that exists. |
| **Store the deletion first, under `deleting/`** | It holds under one incarnation of the store, so no backup can supply it. |

Only the last was built. It costs two more writes, and only if the store is recovering, the record is unproven, or one of its hosts is away.

A deletion is finished only by a client that repeats its call under the same incarnation. If the store restarts at that same instant, the absence is still not noted.
