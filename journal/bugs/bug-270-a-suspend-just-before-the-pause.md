# Bug 270: a suspend just before a domain's pause can be undone

**State:** fixed. It was what the fix of [bug 26](bug-26-states-of-domains.md#the-end-of-the-bug) left.

**How it showed.** An operator ran `virsh suspend` after QEMU had leave to pause. The keeper, the agent and libvirtd then died, and the next libvirtd ran the guest. QEMU 7.2 has that leave for all its hot passes.

**The cause.** The next libvirtd took the stop for the move's own pause. We believed that only QEMU's events could tell them apart, and those die with libvirtd.

**That belief was wrong.** QEMU keeps the fact twice. It writes the guest's run state into the stream, in the section `globalstate`, under the lock with which it then stops the guest.
And after any migration that does not complete, it resumes the guest only if it had stopped it. It forgets only when the migration completes, which it cannot do before it hears from the return path.

| Option | Result |
| --- | --- |
| Note the leave later, or ask QEMU just before it | Considered. A suspend can always follow the question. |
| Let the keeper stop the guest itself | Considered. A suspend can come between its note and its `stop`, which succeeds either way. QEMU would also no longer resume the guest when every process of Ferry's has died. |
| **Let a migration complete only if its stream says `running`** | Chosen (`move/relay/witness.go`). |

So a migration has completed only if the stop is its own. The keeper resumes no other guest, and the hook keeps a restarted libvirtd from doing so. Streams that Ferry only pipes are held to the same rule.
A failed migration makes its disks active again without running the guest, so a suspended guest no longer runs for a moment either. It costs one search of the device state, or of a piped stream.

**The limit: a suspend in the pause itself.** libvirt then has the domain as paused. It reports success, sends QEMU no command, emits no event and changes no state.
A run with such a suspend and a run without one are therefore the same to every other program, and the second must end with a running guest. No design outside libvirt can treat them differently.

**Tests.** `TestASuspendJustBeforeThePauseOutlastsTheDeathOfTheKeeperAndLibvirt` and `TestAMigrationCompletesOnlyIfItHasStoppedTheGuestItself`.

**A suspend in the pause itself** is closed by [the door](../door.md). It ends the attempt, or waits for the handover and then fails. `TestNoCommandInAMoveLosesTheGuestOrAChange` no longer leaves those cases out.
