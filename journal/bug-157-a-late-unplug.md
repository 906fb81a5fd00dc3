# Bug 157: a device that a guest gives up in mid-copy comes back

**State:** fixed.

**How it showed.** An independent tester found it, with no fault. `virsh detach-disk` reported success, and the guest let go of the disk only once a move had begun. The destination had the disk again, open for writing.

**Cause.** The destination is given the domain's definition as the move begins. libvirt sees to a finished unplug only after the move's job, and the keeper ignored QEMU's event.

**Fix.** The keeper aborts the attempt at that event (`vm/domain/suspend.go`). libvirt then removes the device, and the next attempt offers the new definition.

**Cost.** Such a domain is copied again. A keeper from before this fix keeps the fault. Two narrow cases remain by reading, and have not been seen. QEMU sends the event some tens of milliseconds late, and not while its stream is stuck,
so an unplug just before the pause may be heard of too late. And libvirtd could let the next attempt begin ahead of the removal that is already waiting.

**Test.** `TestADiskThatAGuestGivesUpInMidCopyStaysUnplugged`.
