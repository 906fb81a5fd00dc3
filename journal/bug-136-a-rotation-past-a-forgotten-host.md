# Bug 136: `ferry authority check` overlooks a silent host that the store has forgotten

**State:** fixed.

**How it showed.** An independent review found it by reading, and a test then showed it. After a wipe or a restore, the check did not name a host that had yet to report, although `ferry host list` did.
A rotation could so be finished without that host, which would then be refused.

**Cause.** The check took the store's hosts for all that there are.

**Fix.** It also asks the hosts that the controller remembers (`pki/enroll`). It still cannot know of a host that `ferry host list` lacks.

**Cost.** Such a host holds up a rotation until it answers or is declared down, as any other does.

**Test.** `TestARotationWaitsForASilentHostThatTheStoreHasForgotten`.
