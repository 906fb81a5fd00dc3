# Bug 136: `ferry authority check` overlooks a silent host that the store has forgotten

**State:** fixed.

**How it showed.** An independent review found it by reading, and a test then showed it. After a wipe or a restore, the check did not name a host that had yet to report, although `ferry host list` did.
A rotation could so be finished without that host, which would then be refused.

**Cause.** The check took the store's hosts for all that there are.

**Fix.** It also asks the hosts that the controller remembers (`pki/enroll`). It still cannot know of a host that `ferry host list` lacks.

**Cost.** Such a host holds up a rotation until it answers or is fenced. Until then, so does every other host that is declared down.

**Test.** `TestARotationWaitsForASilentHostThatTheStoreHasForgotten`.

**Review.** An independent review had met this bug on real processes: after the rotation, the host's running VM had no record, and no VM could be created. With the fix, the check named the host.
But `ferry host down` without `--fenced` made it pass, with the same end, since the store takes back no permit of a retired authority. A host that is declared down is now excused only once the ledger is whole.
The test has that case too, and on real processes the check failed until the host was fenced. A rotation that is finished in spite of the check still ends in that way.

Another review found on real processes that a host that is declared down holds up no rotation after a mere restart of the store. After a wipe it did, until it was fenced.
