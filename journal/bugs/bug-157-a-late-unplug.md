# Bug 157: a device that a guest gives up in mid-copy comes back

**State:** fixed. The keeper compares QEMU's list of devices in the pause with the one that it offered.

**How it showed.** An independent review found it, with no fault. `virsh detach-disk` reported success, and the guest let go of the disk only once a move had begun. The destination had the disk again, open for writing.

**Cause.** The destination is given the domain's definition as the move begins. libvirt sees to a finished unplug only after the move's job, and the keeper ignored QEMU's event.

**The first fix.** The keeper aborts the attempt at that event (`vm/domain/suspend.go`). libvirt then removes the device, and the next attempt offers the new definition.

An independent review then gave a disk up in nine moves while the stream was held, and it stayed unplugged each time. Two cases remained by reading. QEMU sends the event some tens of milliseconds late, and not while its stream is stuck,
so an unplug just before the pause could be heard of too late. And libvirtd could let the next attempt begin ahead of a removal that was already waiting.

**The fix** does not rely on the event (`vm/domain/send.go`, `vm/libvirt/devices.go`). Once the job is open, the keeper asks QEMU for its devices with `qom-list`. The attempt fails if libvirt's definition has an unpluggable device that is not among them.
The keeper asks again when the guest has been sent, and can give up nothing more, and releases the copy only if the list is the same.

**Cost.** Every pause has one more question to QEMU. libvirt calls a domain tainted once it has passed a question on. That mark ends with the source's QEMU, so it stays only after an attempt that fails.
Reading the device list out of QEMU's stream would spare both, but Ferry does not parse that stream.

**Tests.** `TestADiskThatAGuestGivesUpInMidCopyStaysUnplugged`, and `TestADiskThatAGuestGivesUpUnheardStaysUnplugged`, in which a relay keeps the event from the keeper.
No test wins the race for the second case: `TestOnlyDevicesThatQEMUListsCountAsUnpluggable` covers only which devices it looks for.
