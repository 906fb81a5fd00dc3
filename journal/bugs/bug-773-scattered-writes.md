# Bug 773: a domain that writes all over a large qcow2 image never moves

Fixed. An independent review of local disks found it. It is what the fix of [bug 711](bug-711-a-large-qcow2-image.md) had left.

A guest wrote about 150 random blocks a second to a preallocated image of 1 TiB, with a `max_silence` of 400 ms. Its move aborted after 100 s.

The log's focus only grew. The writes made during its slow first round added a table each, so no later round was quick enough. Focusing anew began with another slow round.

A log that is focused already needs no such round. After QEMU's flush, it reads the old focus once more, and then keeps only the tables of later writes (`Refocus`).
While a pause waits, the source does that after each round that was too slow and had no flush of its own. The review's case then moved twice out of two, in 14 and 17 s, with pauses of 167 and 228 ms.

It costs a flush of the image in every second round, for as long as a pause waits.

## Lazy counts

A flush leaves lazy counts in QEMU's cache, so at first such an image was still focused in the old way. The reading after a flush now compares each block of counts in the old focus with what the tables in memory imply,
and keeps only the blocks that differ. That takes one pass over those tables, and no more reads than the old focus has. Its time was not measured.

Keeping only the counts of clusters that were seen to move was considered. It would miss a block that was copied while a cluster was briefly free.

## The tests

`TestAFocusedLogOfQEMUShrinksWithoutAFullReading` fails if every focus begins with a full reading. `TestAFocusedLogOfQEMULosesNoTableAsItShrinks` checks the copies of five kinds of image.
Both have passed 20 times, on QEMU 7.2. `TestAFocusedLogOfQEMUShrinksDespiteLazyCounts` failed until lazy counts were compared.
