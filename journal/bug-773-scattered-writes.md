# Bug 773: a domain that writes all over a large qcow2 image never moves

Narrowed. An independent review of local disks found it. It is what the fix of [bug 711](bug-711-a-large-qcow2-image.md) had left.

A guest wrote about 150 random blocks a second to a preallocated image of 1 TiB, with a `max_silence` of 400 ms. Its move aborted after 100 s.

The log's focus only grew. The writes made during its slow first round added a table each, so no later round was quick enough. Focusing anew began with another slow round.

A log that is focused already needs no such round. After QEMU's flush, it reads the old focus once more, and then keeps only the tables of later writes (`Refocus`).
While a pause waits, the source does that after each round that was too slow and had no flush of its own. The review's case then moved twice out of two, in 14 and 17 s, with pauses of 167 and 228 ms.

It costs a flush of the image in every second round, for as long as a pause waits.

## What is left

A flush leaves lazy counts in QEMU's cache. So an image whose header says that it has some is still focused in the old way, and may need a larger `max_silence`.
That is an image with `lazy_refcounts` in which QEMU has allocated a cluster since it opened the image. Comparing just the focus's counts with the tables has not been tried.

## The tests

`TestAFocusedLogOfQEMUShrinksWithoutAFullReading` fails if every focus begins with a full reading. `TestAFocusedLogOfQEMULosesNoTableAsItShrinks` checks the copies of five kinds of image.
Both have passed 20 times, on QEMU 7.2. `TestAFocusedLogOfQEMUShrinksDespiteLazyCounts` shows what is left.
