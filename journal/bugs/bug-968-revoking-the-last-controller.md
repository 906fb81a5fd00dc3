# Bug 968: revoking the last controller ends the control plane

**Fixed.** An independent review of clients found it, by following SECURITY.md after a supposed break-in.

**How it showed.** `ferry revoke` accepted both controllers in turn. Only a controller can let one join again, so no command worked. The runbook's way back for an intruder's revocations needs a restore.

A controller that served its own revocation could also report a refusal, and record no event.

**Cause.** `Revoke` guarded only against revoking its caller.

**Fix.** A controller does not revoke itself, and answers `unavailable`, so that any client asks the next. A revocation therefore succeeds only through another controller that still works.
That alone failed its test now and then, in two ways. A revoked controller passed the store's denial on as a refusal, so the client asked no other. And for a moment it could still revoke the other controller,
so it now first reads whether it has been revoked itself.
Two revocations at the same instant, each through the other's controller, can still both succeed. [Bug 1023](bug-1023-revoking-the-stores-majority.md) is the same mistake for the store's members.

**Cost.** A cluster with one controller must join a second before it revokes the first.

**Test.** `TestTheLastControllerIsNotRevoked`.
