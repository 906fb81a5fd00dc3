# Bug 891: a later drain takes the room of a restart that is waiting

**Fixed.** An independent review of the fixes to the controller found it.

**How it showed.** A drain waited for an absent host. A second drain was accepted into the room of its restart, and the first ended partial.

**Cause.** [Bug 815](bug-815-a-schedule-restarts-for-an-absent-host.md)'s first fix took the restart back, and with it the booking.

**Fix.** The restart stays planned and booked, and is only held. It becomes a live move if the host comes back.

**Cost.** A new leader sees a live move with no destination. It waits too, but keeps no room meanwhile.

**Test.** `TestADrainThatIsAdmittedWithoutItsOnlyLiveDestinationWaitsForIt`, which failed without the fix.
