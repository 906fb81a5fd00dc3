# Bug 673: a move's event calls a restart of the store a restore

**Fixed.** An independent review of the core found it.

**Cause.** The event log knows only that the store has a new incarnation.

**Fix.** The event names both causes.

**Cost.** None.

**Test.** None: only a text has changed.
