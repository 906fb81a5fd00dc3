# Bug 412: a move blocks the labels that it waits for

**State:** fixed. It was never in a release, and lost no data.

**How it showed.** A fault test of three moves took 161 s and nine attempts. Its attempts ended after 30 s each, although both hosts answered.

**Cause.** A source's agent was killed before it had exchanged the disks' labels, so a controller had to do that. The VM's next move began at once, and waited for those labels.
The controller left every VM alone that was moving, and could act only if it looked between two attempts.

**Fix.** The controller leaves alone only the labels of the move that is under way.

**Test.** `TestLocalDisksUnderFaultsInTheHandover` now fails on any such attempt.
