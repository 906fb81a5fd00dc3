# Bug 13: a late duplicate of a write undoes a later one

**State.** Fixed.

## How it showed

A client sends a write to a second member if the first is slow. An independent review loosened a VM's policy and tightened it again while a follower was
cut off for a third of a second. The follower's copy of the first write then landed, and the policy was loose again, in 19 of 20 tries.

## The cause

A VM's record was compared by value alone, and the value had come back. A record that is created and deleted has the same gap, since an absent record has no revision.

## The fix

A swap that leaves the sequence, the incarnation, the permit and the move alone now compares the revision too. Every other swap changes something that never goes back.

The store notes the revision of its last deletion. The creation of a document, a host or a network holds only if nothing has been deleted since the
client saw it absent; the client otherwise tries again. A VM needs none of that, because it leaves a tombstone.

## What it cost

One more read for a change of policy, of virtual IPs or of power. A move's swaps are as they were. A write may now give a revision for an absent
record, which an older member ignores, so deleted records are protected once every member is upgraded.

## Tests

`TestALateDuplicateCannotUndoALaterWrite`, `TestACutOffMemberCannotUndoALaterWrite` and `TestALateDuplicateCannotBringBackADeletedDocument`.

An independent review took out each half of the fix, and saw its test fail. It read the callers of a swap, and the rules of an older member, and found nothing more.
