# Bug 1207: a guest that a backup has frozen moves, and stays frozen

**State:** fixed. A backup can still be cut short, and its thaw then fails.

An independent review ran `virsh domfsfreeze` before a drain, and during one. The drain exited 0, the thaw found no domain, and the guest could not write.
libvirt holds no job between the two calls, and its migration job does not keep a freeze out.

**The fix.** The source's agent asks the guest's agent at the start of each attempt, and before QEMU gets leave to pause. If the guest is frozen, the attempt ends.
Waiting inside the attempt would keep libvirt's job open, and so block the snapshot for which the backup froze the guest.

| The guest's agent | Then |
| --- | --- |
| says `frozen`, or is busy for 12 s | Moves give way for two minutes from the first such answer. A thaw does not renew that time, or a guest could lie only before each pause. |
| does not answer libvirt in 5 s | The move goes on, and does not ask for a minute. |
| is frozen after the last question, or for longer than that | The destination thaws the guest, and logs a warning. |

Thawing on the source was rejected: the backup's own thaw would succeed, and it would keep a copy that is not consistent.
A domain that QEMU copies itself is asked only at the start, since QEMU then chooses its pause. If the destination's agent dies as such a guest arrives frozen, nobody thaws it.

**Tests.** `TestAMoveLeavesNoGuestFrozen` and `TestNoGuestAgentHoldsItsMoveUpForLong`.
