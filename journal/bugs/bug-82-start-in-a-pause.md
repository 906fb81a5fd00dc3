# Bug 82: `ferry vm start` exits 0 for a VM that is held in a pause

**State:** fixed.

**How it showed.** In [the audit](../audit-results.md), a source's keeper was stopped for 10 s, between a VM's pause and its release. `ferry vm start` exited 0 meanwhile, though the VM ran nowhere (P44).
A repeated `ferry vm create` would have too.

**The cause.** For a VM that is moving, those commands wait until one of its two hosts says that it runs. An agent's word for a copy changed only at the release, and not at the pause.

**The fix.** The agent also says that a move has paused the copy, until it has resumed it. The commands wait 5 s for that, and otherwise exit 1.

**The cost.** An agent's status has the new field `paused`. An agent of 0.1.0 does not set it.

**Tests.** `TestAStartDoesNotCallAVMRunningThatIsHeldInItsPause`, and the audit's story `answers-paused`.
