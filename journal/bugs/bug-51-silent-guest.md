# Bug 51: a guest stops answering for good

**State:** two faults that fit it are fixed. Nobody has shown that either was its cause.

**How it showed.** In one audit of four, an emulated guest with one vCPU never answered again after its host had been frozen for 3 s. Nothing of the guest was kept.
An independent review did not reproduce that in 187 such moves, nor in 20,800 freezes during switches of a disk's path. It did reproduce two other ways in which a guest goes silent.

**The first fault.** With room for only one vCPU, QEMU's emulator before 8.1 leaves out the guest's memory barriers. The guest and QEMU can then each miss the other's write to a virtio ring.
The review saw a guest go mute three times in 160 million frames, and both times that it read the rings, a kick had been lost. A pause cured that.
A new emulated guest with one vCPU now has an empty second socket (`Guest.SpareSocket`), and so keeps its barriers. The barriers were tested with the fix. The flood of frames was not, since it is too slow to prove anything.

**The second fault.** A signal could make `poll` report an error on the descriptor by which the keeper serves QEMU's reads. The keeper took that for QEMU's end, and the guest's disk stopped for good.
It now stops serving only when the kernel says that QEMU has gone. The keeper's other goroutines were read for the same mistake: the console's never ends, the replay of frames ends only with its port, and
the end of a disk's server fails QEMU's requests, which shows as `disk-error`.

An independent review took the second fix out. The unit test failed 6 times in 6. The search with a real guest, which had been cut to 20 s, found nothing in three runs, so it has its minute back, in which it found the fault once in two.
In the other run, on a machine with twelve times more work than cores, the guest finished no round for 20 s, although its keeper still served it. That fits starvation, which was not proved.
The test now waits two minutes, so that only a lasting stop fails it.

**Cost.** A new emulated guest with one vCPU can neither boot on a host of 0.1.0 nor move to one. A guest that 0.1.0 created keeps its machine, or it could not move.
To give it the new one, delete the VM, which keeps its disk, and create it again. Guests under KVM never had the first fault.

**Tests.** `TestAnEmulatedGuestsBarriersHold`, `TestDelegatedCallsAreServedInSpiteOfSignals` and `TestAGuestsDiskSurvivesSignalsToItsKeeper`. The last two search for longer with `-signals-for`.
