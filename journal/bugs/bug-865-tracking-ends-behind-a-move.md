# Bug 865: the supervisor's keeper ends a disk's tracking during a move

Fixed. It was a lead of an independent review of the core.

**How it showed.** In a test of a real keeper and QEMU, the keeper died while its agent was frozen. The disk left the tracked path, and the move's pause was refused.

**Cause.** The next keeper took the supervisor, and then the returning agent, for a new agent, and undid what the last had asked for.

**Fix.** A keeper that the supervisor has started leaves tracking on until an agent has spoken. An agent that really is new ends it, as it adopts the guest.

**Cost.** One more request for each guest with a disk when an agent starts. If a keeper and its agent die together in a move, the disk stays on the slow path until an agent is back.

**Test.** `TestQEMUStaysTrackedUnderTheSupervisorsKeeperOnlyForItsOwnAgent` failed without the fix.
