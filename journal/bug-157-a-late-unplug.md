# Bug 157: a device that a guest gives up in mid-copy comes back

**State:** fixed in part. By reading, an unplug just before the pause can still be undone.

**How it showed.** An independent tester found it, with no fault. `virsh detach-disk` reported success, and the guest let go of the disk only once a move had begun. The destination had the disk again, open for writing.

**Cause.** The destination is given the domain's definition as the move begins. libvirt sees to a finished unplug only after the move's job, and the keeper ignored QEMU's event.

**Fix.** The keeper aborts the attempt at that event (`vm/domain/suspend.go`). libvirt then removes the device, and the next attempt offers the new definition.

**Cost.** Such a domain is copied again. A keeper from before this fix keeps the fault.

**What is left.** Two narrow cases remain by reading, and have not been seen. QEMU sends the event some tens of milliseconds late, and not while its stream is stuck,
so an unplug just before the pause may be heard of too late. And libvirtd could let the next attempt begin ahead of the removal that is already waiting.

**Test.** `TestADiskThatAGuestGivesUpInMidCopyStaysUnplugged`.

**Checked.** An independent tester reran the first case, and the disk stayed unplugged. So it did in each of nine moves whose small guest gave it up while the stream was held, six of them with the stream let go at once.
No test shows what is left, since it would have to win a race inside QEMU. To close it, the keeper would have to ask QEMU for its devices in every pause, which taints the domain. That was not tried.
