# Bug 1520: `ferry trial` is refused for no good reason

**Fixed,** by reading. We did not reproduce the refusal in a trial.

**Cause.** A guest's history begins with its boot, which writes in one or two bursts. Three quiet seconds later the history had a rhythm, whose quiet spells
were too short for the trial's slow move. If the boot had a lull, that lull counted as the usual quiet spell for half an hour, however long the guest had been quiet since.

**The fix.** In its first two minutes, a guest has a rhythm only after about four bursts. A quiet spell that has outlasted two whole cycles replaces the earlier ones. `TestABootIsNoRhythm` covers both.
