# Bug 1023: a majority of the store's members can be revoked

**Fixed.** It was noticed during the fix of [bug 968](bug-968-revoking-the-last-controller.md).

**How it showed.** `ferry revoke store NAME` was accepted for a store's only member. A member joins again only through a store that works.

**Cause.** The controllers did not know the members' names, and so could not count them.

**Fix.** Before it revokes a member, a controller asks every member whether it serves, and takes its name from the connection's certificate. It refuses unless the others, less any that have just been revoked, are a majority.
A member that is dead, or has been replaced, can always be revoked. Two revocations at the same instant through different controllers can still both succeed.

**Cost.** A running member that the store cannot spare, such as its only one, cannot be revoked. The refusal first advised a restart under a new name, and an independent review showed that this stops the store. A revocation waits up to 2 s for a silent member.

**Test.** `TestTheStoresOnlyMemberIsNotRevoked` failed without the fix. In one trial with three members, the first was revoked and the other two were refused.
