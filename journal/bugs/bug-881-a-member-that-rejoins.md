# Bug 881: a member that rejoins makes the store wait for one that left with it

**Fixed.** It was a lead of an independent review of the operator's tools.

**How it showed.** Two members of three left. When one of them rejoined with an empty disk, the store waited for the other.

**Cause.** A member that leaves never catches up again, so its `members.json` kept the whole old list.

**Fix.** A member that is leaving drops its old list from that file once it sees a later cluster serve, if that cluster has every confirmed write of its own. A start with the old list names those members again.
Dating the file was only considered: a later date does not show that the best disk descends from the members that the file names.

**Cost.** None. A member that never saw the new store serve, or left under 8d6a4501, keeps its list. The store then still waits, which loses nothing, and names `ferry store begin`.

**Test.** `TestAMemberThatRejoinsMakesTheStoreWaitForNoneThatLeftWithIt`, which failed without the fix.
