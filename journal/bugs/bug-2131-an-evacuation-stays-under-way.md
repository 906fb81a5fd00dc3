# Bug 2131: an evacuation that was cut short boots a guest that has shut itself down

**State:** fixed, but for a guest that does so before any leader sees its boot.

**Found by.** Reading.

**How it showed.** The store restarted during an evacuation. A repeat, however much later, booted every VM of the first list that was stopped.

**Cause.** The list stayed marked as under way, and such a list owes its boots whatever the VMs' sequences, because a failed boot raises those too.

**Fix.** A VM is struck off the list as soon as it has booted. The first leader after a restart closes the list: it notes the sequence of each VM that is still off, so that the next boot ends the debt.

Resuming the evacuation would have been simpler, but its fence may not stand under the new incarnation.

**Cost.** A few more writes in each evacuation. One that a new leader finishes counts only the VMs that were left.

**Test.** `TestAnEvacuationThatIsCutShortBootsNoGuestThatHasShutItselfDown`.
