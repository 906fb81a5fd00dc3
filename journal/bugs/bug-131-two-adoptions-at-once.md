# Bug 131: `ferry vm adopt` fails because Ferry adopts the same domain

**State:** fixed.

**How it showed.** No review found it: the test of bug 120 failed twice in about 40 runs under load. `ferry vm adopt` exited 1, because "the record has just changed".

**Cause.** Half way through an adoption, a domain looks like one that libvirt has started again. The leader then began to take it back by itself, and replaced the record under the operator's command.

**Fix.** A leader adopts a domain once at a time. A command waits for its turn, and the leader's own attempt is left to a later poll.

**Cost.** None.

**Test.** `TestAReleasedDomainIsNotAdoptedFromARestoredRecord` now holds the adoption at that point for two polls.

**Review.** An independent review read the fix, and checked that the test fails without it.
