# Bug 61: one oversized command stops every later command

**State:** fixed.

**How it showed.** `ferry cordon` with 5,000 names of 512 bytes never returned. Every later command and move then hung, under every leader.

**Cause.** The event log repeated a write for ever, although it was too large for the store. Each new leader found the same drafts, and built the same write.

**Fix.** The log splits such a write, as the jobs' records already did. One event is at most about 60 kB, so a part always fits. The events and the head go
before the drafts' removal.

**Cost.** A leader that dies between two parts repeats those events, with the outcome `unknown`.

**Test.** `TestARefusedCommandCannotStopTheEventLog`.

An independent review read the fix, saw the test fail without it, and found nothing more.
