# Bug 973: a VM's own reservation blocks its evacuation

**Fixed.** An independent review of the operator's tools found it.

**How it showed.** A host died while a drain was restarting its VM. For about 100 s the evacuation found no room on an empty host.

**Cause.** The restart kept that room until it gave up.

**Fix.** An evacuation, or a start with `--fenced`, calls such a restart off and frees its room.

**Cost.** The drain reports that restart as failed.

**Test.** `TestAnEvacuationTakesOverFromARestartWhoseSourceHasDied`, which failed without the fix. The review's script passes.
