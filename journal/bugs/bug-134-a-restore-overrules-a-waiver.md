# Bug 134: a restored member overrules writes that were confirmed without it

**State:** fixed.

**How it showed.** An independent review restored a backup on one member, left it stopped, and ran `ferry store begin --without` it. The store served, and confirmed writes.
When that member was started within the hour, the store began again from the backup, and set those writes aside. `ferry store begin` had said that no write would be lost.

**Cause.** A restored disk outranks every disk that does not descend from that restore or a later one ([bug 93](bug-93-a-restore-by-a-slow-clock.md)). A waiver left no trace in that ranking, although it is the operator's later order.

**Fix.** A store that begins by a waiver ranks as if it had been restored at that moment (`internal/store/roster/founding.go`). The earlier restore is then left to the operator, as in bug 93:
its member stays out, and says to restore again or to empty its data directory.

**Cost.** A backup no longer takes effect by itself if the store was told to begin without its member. If the store has to begin again within that hour, it waits for the operator's choice.
After any waiver, a restore on a new machine whose clock is behind the waiver has to be repeated once.

**A fast clock.** The two orders were still ranked by their epochs, which come from two machines' clocks. Now each disk names the last waiver and the members that it left out, and each restore names the last waiver
that its member had heard of. A restore on a waived member counts only if it names that waiver, and so must be the later order. The cost is that a restore on a waived member which has not been started since
is refused once: the store says to repeat it.

**Tests.** `TestARestoreDoesNotOverruleAStoreThatBeganWithoutIt`, and with real members the second case of `TestARestoreHoldsIfTheOtherMembersStartFirst`. That case used to expect the backup to win at once, and wrote nothing in between.
It now writes, expects the write to stay, repeats the restore, and then makes all its former checks. `TestARestoreByAFastClockDoesNotOverruleAStoreThatBeganWithoutIt` and, with real members, `TestARestoreByAFastClockOverrulesNoWriteThatWasConfirmedWithoutIt` cover the fast clock.

**Review.** Before the fix for a fast clock, an independent review repeated the case on real processes. The writes stayed, and to empty the member's directory let it join. A restore on a waived member after the waiver won at once, and so did one that needed a waiver for a dead member.
While the restored member stays out, the restart of one other member of three stops the store until the operator has chosen.
The review found the changed test as strict as before, but for the backup's winning without a second restore, which was the bug.
