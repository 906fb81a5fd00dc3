# Bug 867: a keeper's store of descriptors stays one update behind

Fixed. It was a lead of an independent review of the core.

**How it showed.** A unit test left the store as a death inside `Put` does. The next keeper read the older message, and so would each later one.

**Cause.** `Put` adds the new message before it drops the old, and drops only one.

**Fix.** The keeper that takes a store over first drops all but its last message.

**Cost.** Two system calls when a keeper is replaced.

**Test.** `TestAStoreIsNotLeftBehindByADeathInMidPut` failed without the fix.
