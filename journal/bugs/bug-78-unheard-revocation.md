# Bug 78: a source that is cut off hands its VM to a revoked host

**State:** fixed.

**How it showed.** An independent review of [bug 31](bug-31-move-to-revoked-host.md) cut a source off from the store and from every controller in mid-copy, and then revoked
the destination. The source finished the move, and the VM ran on a host that could neither advertise it nor settle the move.

**The cause.** Revocations travel through the store, which takes no part in a pause. A source that hears nothing cannot tell a revocation from an outage of the store.

**The fix.** Twice a second, a source asks the store whether its destination is revoked. It begins a pause only within 3 s of a question that was answered. Until then it
waits unthrottled, up to the move's deadline. QEMU chooses the moment of a domain's pause, so that pause is called off if it began too late.
`ferry revoke host` answers only after those 3 s, so no pause for that host begins once it has.

The memory that was copied before the source heard of the revocation cannot be taken back, and a pause that had begun runs its course.

**An independent review** crashed, froze, wiped and rewound the store in mid-copy, and cut sources off from it and from its leader for good. Every move finished, at the latest
within seconds of the store's return. A domain that QEMU pauses during such an outage resumes, and its move ends.

**The cost.** A move that is under way no longer finishes during an outage of the store of more than about 2.5 s. It could not have settled before the store's return in any case.
Each source makes two routine reads a second for each move, which share a call if they come together; a prepared move makes none. A controller of an older release does not write the record that the source
reads, so its revocations arrive only as they did before.

**The tests:** `agent.TestNoPauseBeginsUntilTheStoreHasVouchedForTheDestination`, and `TestASourceThatIsCutOffHandsNoVMToARevokedHost` in a lab. That one used to wait for the move's end during the cut;
it now mends the cut after the source would have paused.
