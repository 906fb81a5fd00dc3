# Bug 2041: Ctrl-C cancels an evacuation that should go on

**State:** fixed.

**Found by.** An independent review of the operator's tools.

**How it showed.** The command was interrupted after 2 s, and nothing was booted, although its help says that the controller goes on.

**Cause.** Only the boots were detached from the caller. The checks before them take 4 to 17 s.

**Fix.** The whole call is detached.

**Cost.** A mistaken `--fenced` cannot be taken back by Ctrl-C. Its checks still apply.

**Test.** `TestAnEvacuationOutlastsACallerWhoGivesUpDuringItsChecks`.
