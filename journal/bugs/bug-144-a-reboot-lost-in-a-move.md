# Bug 144: a move turns `virsh reboot` into a power-off

**State:** fixed, at the fourth attempt.

**How it showed.** An independent review found it, with no fault. `virsh reboot` exited 0, and the domain was moved while its guest was shutting down. It powered off on its new host, and stayed `stopped`.

**Cause.** Without a guest agent, that command only presses the power button. The source's libvirt notes that it must reset the guest once that has powered off, and no migration carries the note. `virsh migrate` loses it too, but Ferry moves domains unattended.

**Fix.** Each attempt looks for the note in libvirt's file of the domain's state, and fails, saying why, if it is there (`vm/domain/reboot.go`). It looks again once libvirt's job is open, which holds later reboots back.
A drain tries until the guest has rebooted. The note stays if the guest ignores the button, so attempts fail only for two minutes from the first that found it.

**The rest of the bug.** No wait tells a slow guest from one that ignores the button, so a slow guest was moved and stayed shut off. An independent review of the stated limits saw that this does not have to lose the reboot.
The offer now carries the note, and the destination's keeper boots the domain if its guest powers off (`vm/domain/carriedreboot.go`). The keeper drops the note when libvirt would: at a reset, or at another press of the button.
A shutdown through a guest agent shows in no event, so for such a domain the note lapses after an hour. Within that hour, `virsh shutdown` through the agent ends in a boot.

**A third attempt** narrowed that. The hour used to apply to every domain with the agent's channel. But libvirt presses the button only if no agent answers, or with `--mode acpi`, so the usual guest with this note has a channel and no agent.
The hour now begins only once libvirt has seen an agent connect on the new host. Ferry's own stop first has the keeper drop the note.
We found no way to hear of the remaining shutdown. `qemuDomainShutdownFlagsAgent` only clears libvirt's note, which the destination never had, and sends no event. No test has a guest agent that answers.

| Considered, and not tried | Why not |
| --- | --- |
| Another `virsh reboot` on the destination | It presses the button again, so a move would reboot a guest that had ignored it. |
| `on_poweroff` set to `restart` | `virsh shutdown` would reboot the guest too. |
| Booting a transient domain as it was offered | After a later snapshot, that would boot an old image. Its move waits instead. |

**Cost.** A domain whose guest has ignored `virsh reboot` holds its drain up for two minutes, or longer if its keeper is replaced. `ferry move` gives up sooner, and says when to repeat it. A transient domain waits until it has rebooted or is defined. A dry run does not show either wait.
A reboot that Ferry finishes starts a new QEMU, which lacks changes that were made with `--live` alone.

**Tests.** `TestAMoveWaitsForAGuestToObeyAReboot` and `TestMovesWaitForARebootButNotForEver`. `TestNoMoveLosesTheRebootOfAGuestThatShutsDownSlowly` and the other tests of `test/libvirtslowreboot_test.go` show the rest. `domain.TestAGuestAgentCostsNoGuestItsReboot` is marked.

**Checked.** An independent review read the first fix, and ran its tests on an overloaded machine. They passed, and the lab test failed without the fix.

**Runs.** Its new lab test failed without the fix, and passed three runs with it.

**Closed by [the door](../door.md),** which counts each `virsh shutdown` for the keeper. The note lapses only on a host with a way round its door. `domain.TestAGuestAgentCostsNoGuestItsReboot` has lost its mark. No test has a guest agent that answers.
