# Bug 78: a source that is cut off hands its VM to a revoked host

**State:** open. No fix has been tried.

**How it showed.** An independent review of [bug 31](bug-31-move-to-revoked-host.md) cut a source off from the store and from every controller in mid-copy, and then revoked
the destination. The source finished the move, and the VM ran on a host that could neither advertise it nor settle the move.

**The cause.** Revocations travel through the store, which takes no part in a pause. A source that hears nothing cannot tell a revocation from an outage of the store.

**The fix left to try.** A source that has not heard from any member for some seconds could hold its pause back until it has. Moves would then wait out an outage
of the store. That saves the VM, but not the secrecy of the memory that was copied meanwhile.

**The test:** `TestASourceThatIsCutOffHandsNoVMToARevokedHost` is expected to fail.
