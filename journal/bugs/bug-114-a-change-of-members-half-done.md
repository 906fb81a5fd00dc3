# Bug 114: the procedure for changing the store's members leaves the daemons with the old list

**State:** fixed.

**How it showed.** An independent review replaced two of three members by [the guide](../../docs/install.md#change-the-members). Every check passed. When the one that had stayed was stopped, no controller led, although the store served.

**Cause.** A daemon reads the list of members when it starts, and the guide restarted only the members.

**Fix.** The guide has that step. With it, the review's case passed. `ferry doctor` still does not notice a daemon whose configuration has changed since it started.

**Cost.** None.

**Test.** `TestAChangeOfTheStoresMembersEndsWithARestartOfTheOtherDaemons` checks only that the guide has the step.

**Review.** An independent review repeated the case with the new step. A list and a move worked with the member that had stayed stopped.
