# Bug 134: a restored member overrules writes that were confirmed without it

**State:** fixed in part.

**How it showed.** An independent tester restored a backup on one member, left it stopped, and ran `ferry store begin --without` it. The store served, and confirmed writes.
When that member was started within the hour, the store began again from the backup, and set those writes aside. `ferry store begin` had said that no write would be lost.

**Cause.** A restored disk outranks every disk that does not descend from that restore or a later one ([bug 93](bug-93-a-restore-by-a-slow-clock.md)). A waiver left no trace in that ranking, although it is the operator's later order.

**Fix.** A store that begins by a waiver ranks as if it had been restored at that moment (`internal/store/roster/founding.go`). The earlier restore is then left to the operator, as in bug 93:
its member stays out, and says to restore again or to empty its data directory.

**Cost.** A backup no longer takes effect by itself if the store was told to begin without its member. If the store has to begin again within that hour, it waits for the operator's choice.
After any waiver, a restore on a new machine whose clock is behind the waiver has to be repeated once.

**Still open.** The two orders are ranked by their epochs, which come from two machines' clocks. A restore still wins if its machine's clock is ahead by more than the time between the two commands.
Without clocks, it looks just like a restore that was made on that member after the waiver, which must win. To ask for every restore on a waived member a second time would tell them apart. That was only considered.

**Tests.** `TestARestoreDoesNotOverruleAStoreThatBeganWithoutIt`, and with real members the second case of `TestARestoreHoldsIfTheOtherMembersStartFirst`. That case used to expect the backup to win at once, and wrote nothing in between.
It now writes, expects the write to stay, repeats the restore, and then makes all its former checks. `TestARestoreByAFastClockDoesNotOverruleAStoreThatBeganWithoutIt` shows what is open, and is expected to fail.

**Review.** An independent tester repeated the case on real processes. The writes stayed, and to empty the member's directory let it join. A restore on a waived member after the waiver won at once, and so did one that needed a waiver for a dead member.
While the restored member stays out, the restart of one other member of three stops the store until the operator has chosen.
The tester found the changed test as strict as before, but for the backup's winning without a second restore, which was the bug. By reading, the open part also shows with true clocks, for as long as a clock that was once fast has left the store's epoch ahead of them.
