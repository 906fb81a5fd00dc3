# Bug 2141: a retry reopens a rack under the command that was given up

**Fixed.** It was found by reading, in the search for other cases of [bug 2012](bug-2012-a-rack-reopens-under-its-command.md).

**How it shows.** A terminal is cut off, and its rack fails. An operator runs `ferry resume --retry`, and the terminal comes back with its command still running. A second command ran beside the first, and the rollout reopened the rack after the second's reboot.

**Cause.** A retry erased the first claim, so its renewals meant nothing.

**Fix.** The claim stays open. While it is renewed, no other is granted, and the rack is not reopened.

**Cost.** The retry waits for the first command. If that terminal stays silent, the retry is the operator's word that its command has ended, as the runbook says.

**Test.** `TestARetryGivesWayToTheCommandThatWasGivenUp`.
