# Bug 1460: Ferry thaws a freeze that a backup has made on the new host

**State:** fixed, unless the freeze goes round the door.

**How it showed.** An independent review froze a guest just after its move. In 3 runs of 6 Ferry thawed it, so the backup's snapshot was not quiesced, although its freeze had succeeded.

**The cause.** The destination asks the guest's agent whether it is frozen, and could not tell whose freeze that was.

**The fix.** A frozen guest refuses another freeze. So a freeze that succeeds on the new host proves that the guest brought none. The door notes each such freeze, by `virsh domfsfreeze` or by a raw command to the guest's agent.
It also holds the lock of changes while a freeze is under way, as it does for a snapshot that freezes by itself. The agent takes that lock, looks at the note, and only then asks and thaws.

Counting the attempts was considered. An attempt that fails because the guest came frozen would then have left it frozen for good.

**The cost.** A freeze or an edit waits while the agent asks, which takes milliseconds, or up to 10 s if the guest's agent is silent.

**Test.** `TestAMoveLeavesNoGuestFrozen`.
