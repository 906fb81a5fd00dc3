# Bug 148: a guest that reboots or panics in mid-copy is left suspended, or dies

**State:** fixed.

**How it showed.** An independent review found it, with no fault. A guest powered off during its copy, after `virsh reboot` or under `<on_poweroff>restart</on_poweroff>`, or it panicked under `<on_crash>restart</on_crash>`.
The domain was then left suspended, so that its drain was stuck, or libvirt killed it 30 s later.

**Cause.** QEMU stops such a guest, and the keeper took every stop in mid-copy for an operator's `virsh suspend`. So it suspended the guest that libvirt had just restarted. It also aborted only at the next pass.
If QEMU came to its own pause first, libvirt waited for a stop that had already come. Its restart of the guest waits 30 s for that job, and then kills QEMU.

**Fix.** The keeper aborts the attempt as soon as QEMU says that the guest has powered off or panicked, and owes no suspend after that (`vm/domain/suspend.go`). libvirt restarts the guest, and the next attempt moves it.
[Bug 144](bug-144-a-reboot-lost-in-a-move.md)'s fix keeps most guests that are obeying `virsh reboot` out of a copy.

**A guest that panicked was then called `crashed` for good,** and could not move. libvirt resumes it as the move fails, and only then sees to the panic, so it hears of no resume after its reset.
We first thought that the keeper could not put that right without racing the reset, or running a guest that `on_crash` is to preserve. Neither holds. If libvirt says `crashed` while QEMU says `running`, the keeper stops the guest,
which is what libvirt believes anyway. It resumes the guest through libvirt only if `on_crash` restarts it. The reset ends in a running guest whether it comes before, between or after the two.
The keeper goes by the states and not by events, so its own death loses nothing.

**What was then open.** If a guest powers off and QEMU comes to its own pause before the abort, libvirt still kills it after 30 s, and the domain is `lost`. That takes a guest that powers off in the last moments of its copy, or a keeper that is stuck or dead just then.
By reading libvirt, no command ends that wait: it ignores every stop until it has restarted the guest. The guest has shut down by then, so it loses no data.

The cure is that QEMU never comes to its pause without the keeper's word. Today QEMU chooses the moment, and pauses an idle guest at the lowest downtime that it can be given.
**That needs a relay which parses QEMU's stream,** and can hold it short of its end. Having the keeper boot the domain after libvirt has killed it was considered. That is no reboot: it loses a transient domain, and any device that was plugged in only for this run.

**[The relay](../relay.md) closed most of it.** QEMU gets leave to pause only once it says that its guest runs. If the keeper is stuck, the agent cuts the stream of a guest that has ended.

That was not the whole cure: a guest can power off after that leave. Suspending it first was considered, but QEMU 7.2 would then make all its hot passes in the pause.
So the keeper does boot the domain once libvirt has killed it, from the live definition that it had offered. That keeps a transient domain and the devices of this run. It does so only if it knows that the guest
powered off during the job, and that libvirt owed it a restart. The guest loses 30 s, and its move ends as that of a guest that has shut down (`vm/domain/reboot.go`).

**Tests.** `TestAGuestThatPowersOffInMidCopyIsRestartedAndThenMoved` and `TestAGuestThatPanicsInMidCopyIsRestartedAndThenMoved`. `TestAGuestThatPowersOffUnheardInMidCopyIsRestarted` and `TestAGuestThatPowersOffJustBeforeItsPauseIsRestarted` show the two last parts.

**Checked.** An independent review let the frozen keeper go on once QEMU had come to its pause. The keeper aborted, libvirt killed QEMU all the same, and the move ended as `lost`. After `virsh start`, Ferry took the domain back and moved it.
The review saw no small way to end libvirt's wait either.
