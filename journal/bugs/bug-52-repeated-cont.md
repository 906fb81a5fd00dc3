# Bug 52: a guest's disk stops for good after storage that was full and slow

**State:** fixed.

**How it showed.** The storage was full, and took seconds over a flush. Once it worked again, the guest's failed write was never tried again, and no fault was reported. That happened in 5 spells of 22.

**Cause.** QEMU answers nothing while it flushes, so the keeper's `cont` timed out, and it sent more. The first resumed the guest, whose request failed again.
The next cancelled the stop for that failure, and QEMU retried nothing.

**Fix.** The monitor sends no command at all while an earlier one is unanswered. The keeper sends `cont` only if QEMU's events, up to that answer, say that the guest is stopped.

An independent review took the fix out. The deterministic test failed 6 times in 6. The search, which had been cut to three spells, failed once in three runs, so it has its ten spells back.

**Cost.** None.

**Tests.** `TestAContThatIsNotAnsweredIsNotSentAgain`, which is deterministic, and `TestAGuestGoesOnAfterStorageThatWasFullAndSlow`, which searches for longer with `-full-spells`.
