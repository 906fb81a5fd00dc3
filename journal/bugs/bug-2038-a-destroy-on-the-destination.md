# Bug 2038: `virsh destroy` on a move's destination succeeds, and the guest runs on

**State:** fixed.

**How it showed.** An independent review destroyed the domain that the destination listed during a move. virsh confirmed that, and Ferry's next attempt moved the guest to that very host.

**The cause.** The door knew that a source's copy may not be the guest, but not that a destination's may not.

**The fix.** If the domain is moving and has no guest on this host yet, the door forwards the call, and then fails it with the advice to repeat it where the domain is.
Holding the call back was considered, but an operator must be able to end a copy that is stuck.

**The cost.** A destroy that races with the guest's first instant there is reported as failed, although the guest has ended.

**Test.** `TestNoDomainOutlastsAConfirmedDestroyOrDeletion`.
