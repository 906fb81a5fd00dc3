# Bug 885: three orders overlook a reboot

**Fixed.** They were leads of independent reviews of maintenance and of the design.

**How it showed.** A reboot on a drained host booted its VM on an excluded rack. A return left a rebooting VM away from home, as "shut down". `ferry vm release` during a reboot exited 0, and left the domain shut off.

**Cause.** A reboot knew nothing of its host's maintenance, and nothing else knew that its VM was stopped only for a moment.

**Fix.** A reboot keeps to the exclusions of the maintenances that hold its host. A VM's description says that it is rebooting, so a return waits, and a release is refused while the host answers.

**Cost.** A reboot on a drained host is refused if only excluded hosts have room.

**Test.** `TestARebootKeepsToTheExclusionsOfItsHostsDrain`, `TestAReturnWaitsForAVMThatIsBeingRebooted` and `TestNoDomainIsReleasedBetweenItsShutdownAndItsBoot`. Each failed without the fix.
