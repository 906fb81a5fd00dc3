# Bug 884: a restored return reopens a rack that was drained again

**Fixed.** It was a lead of an independent review of the record of clients.

**How it showed.** In a unit test, the backup was from during a return, and the rack had been drained again since. After the restore nothing held the rack, and the return sent a VM there once it was resumed.

**Cause.** The second drain carries on the same maintenance. `Book.Recover` ignores a hold whose maintenance is returning, because a return lifts its holds a moment after it begins.

**Fix.** A hold that the store has lost, and that seals its host, ends a return which the restore has paused. The maintenance holds the rack again.

**Cost.** None is known. It was not played on real processes.

**Test.** `TestARestoredReturnDoesNotReopenARackThatWasDrainedAgain`, which failed without the fix.
