# Bug 144: a move turns `virsh reboot` into a power-off

**State:** fixed, up to a limit that [the third promise](../docs/promises.md#libvirts-domains) states. A guest has two minutes to obey.

**How it showed.** An independent tester found it, with no fault. `virsh reboot` exited 0, and the domain was moved while its guest was shutting down. It powered off on its new host, and stayed `stopped`.

**Cause.** Without a guest agent, that command only presses the power button. The source's libvirt notes that it must reset the guest once that has powered off, and no migration carries the note. `virsh migrate` loses it too, but Ferry moves domains unattended.

**Fix.** Each attempt looks for the note in libvirt's file of the domain's state, and fails, saying why, if it is there (`vm/domain/reboot.go`). It looks again once libvirt's job is open, which holds later reboots back.
A drain tries until the guest has rebooted. The note stays if the guest ignores the button, so attempts fail only for two minutes from the first that found it.

**Why no design removes the limit.** A guest that ignores the button and one that will power off a second later look the same from outside, for any length of wait. A move that waits for the first never ends, and a drain must finish.
So some slow guest is moved, and stays shut off unless the note moves with it. libvirt has no call that only sets the note.
The same goes for a guest that is told to reboot again within an hour of that first attempt, unless an attempt has found no note in between.
Only another `virsh reboot` could set the note on the destination. That was considered and not tried: it presses the button again, so a move would reboot a guest that had ignored it, perhaps months before.

**Cost.** A domain whose guest has ignored `virsh reboot` holds its drain up for two minutes, or longer if its keeper is replaced. `ferry move` gives up sooner, and says when to repeat it. A dry run does not show the wait.

**Tests.** `TestAMoveWaitsForAGuestToObeyAReboot` and `TestMovesWaitForARebootButNotForEver`. `TestAGuestHasTwoMinutesToObeyAReboot` asserts the limit.

**Checked.** An independent tester read the fix, and ran its tests on an overloaded machine. They passed, and the lab test failed without the fix.
