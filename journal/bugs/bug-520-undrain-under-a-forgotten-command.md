# Bug 520: after a restore, `undrain` reopens a rack under its command

Fixed. An independent review of the whole cluster under faults found it.

**How it showed.** An `undrain` that was waiting for a leader came before the terminal had put the rollout back. VMs moved to the rack, and its command rebooted it.

**Cause.** Only the rollout's record said that a command ran.

**Fix.** Before a command is granted, the rack's holds get the rollout's name, and holds outlast a restore. If the record may be incomplete, such a rack is treated as claimed until no terminal has named an unknown claim for a lease. That is the rule without a restore too. A rack that has lost its hold altogether is drained again once its record is back.

The mark was first a field of the hold. An agent of the last release would drop that when it registers after its reboot, and the store would refuse it. So the mark ends the hold's reason.

**Cost.** One more write for each rack. After a restore, `undrain` of a rollout's rack is refused for at least 30 s.

**Tests.** `TestARackThatLosesItsHoldUnderItsCommandIsClosedAgain`, and the simulation's rule `rollout`.
