# Bug 128: a move wakes a sleeping domain, and freezes it until the job's deadline

**State:** fixed, unless the guest falls asleep just before the pause.

**How it showed.** An independent review found it. A guest had suspended itself to memory (S3), and its move was accepted. The guest then ran on neither host until the job's deadline, whatever its `max_silence`.

**The cause.** Ferry took a sleeping guest for one that runs. QEMU wakes such a guest in order to pause it. libvirt never reported that pause, so the keeper's watchdog never started.

**The fix.** The dry run and each attempt refuse a guest that is asleep, and name `virsh dompmwakeup`. The keeper aborts an attempt when QEMU says that the guest has fallen asleep. It listens before it checks, so it misses neither case.

**The cost.** A sleeping domain must be woken before it can move or its host can be drained. `ferry vm list` still lists it as `running`. A keeper from before this fix does not notice a guest that falls asleep after the dry run.
A guest that falls asleep just as QEMU comes to its pause may still be woken. If libvirt then waits for that pause, the keeper ends the wait after ten seconds, as after any abort.

[The relay](../relay.md) has narrowed that: QEMU gets leave to pause only once it says that its guest runs. After the leave, QEMU chooses the moment, and wakes the guest as part of its pause. No command puts a guest back to sleep.
Stopping the guest before the leave would close the gap, but [QEMU 7.2 would then make its hot passes in the pause](bug-148-a-guest-that-ends-in-mid-copy.md).

QEMU 10 does not wake the guest. But libvirt sees it paused and resumed, and calls it `running`. The dry run then passed, and each attempt failed after 20 s, so both now ask QEMU about a domain that libvirt has resumed.
Refusing every domain that enables suspend to memory on an older QEMU was considered. It would block drains to spare a guest a wake-up, and QEMU enables that sleep by default.

**Tests.** `TestAGuestThatIsAsleepIsLeftAsleep`. `TestAGuestThatFallsAsleepJustBeforeItsPauseIsLeftAsleep` is marked. It expects a woken guest on QEMU 7.2 and libvirt's wrong state on QEMU 10, and fails if either shows the other's symptom.

**Review.** An independent review repeated the case: the move was refused, and the guest woke on request. Ten guests that were told to sleep late in a move did so on the destination, and woke there.
None fell asleep just at the pause. The test fails without the check for a sleeping guest, and passed 20 times under load.

**Why the rest stays open.** QEMU 7.2 calls `qemu_system_wakeup_request` at the top of `migration_completion`, under the lock with which it then stops the guest. No setting masks that reason for a wake-up, and no command undoes it.
Only a stop before the leave would close the gap, and every domain would pay for that in its pause. Another question just before the leave would pass the marked test, but only narrow the gap, so it was not added.
