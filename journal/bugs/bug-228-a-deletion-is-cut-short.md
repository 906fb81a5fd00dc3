# Bug 228: a new leader does not finish a deletion

Fixed. The write that removes a VM's record also stores what remains to be done, and any leader finishes that by itself.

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
| Store the deletion first, under `deleting/` | This was the first fix. The note did not prove that the record had gone, so only a repeated call could finish it, and only under the same incarnation of the store. |
| **Store the deletion in the write that removes the record** | The note is then proof, even in a restored backup. |

A new leader finishes the stored deletions at once, and looks again every 5 s. The note has the absent hosts and the tombstones as they were at the removal, so finishing it late cannot bury a later VM.
Each call costs one more read and one more write. `TestADeletionThatNobodyRepeatsOutlastsAWipe` failed under the first fix, with and without a restart of the store.

A wipe that comes before any leader has finished a deletion still undoes it. No command has then said that it succeeded.
