# Bug 26: a domain's state is wrong, and a suspend in mid-copy is undone

**State:** fixed in part.

**How it showed.** A domain whose QEMU had died was listed as `stopped`, and a suspended one as `running`. A `virsh suspend` during the copy was undone.

**The cause.** The keeper knew only whether QEMU's process had exited, and what its own gate said. For the third, libvirt reports any suspend during a migration as the migration's own pause.

**The fix.** The keeper hears libvirt's reason for a stop, and leaves no note of a shutdown if QEMU has crashed, so the domain is `lost`. It passes on that libvirt has the guest paused, as the new state `suspended`.

**Open: the suspend in mid-copy.** Only QEMU can tell the two pauses apart, and only until its copy ends. The fix left to try is to ask its `query-status` at the pause's event, and then to leave the destination paused.
libvirt marks the domain as tainted for that, and resumes the source by itself if the move fails, so the keeper would have to suspend it again. No attempt has been made.

**The cost.** Programs that read a VM's state can meet `suspended`. A QEMU that exits while libvirtd is away counts as crashed.

**An independent review found** that a dead QEMU was still listed as `stopped` if libvirt needed over two seconds to notice it. The keeper now waits for that: `TestADomainWhoseQEMUDiesIsLostAlthoughLibvirtIsLate`.

**Tests.** `TestADomainWhoseQEMUDiesIsLost` and `TestADomainThatDoesNotRunIsNotListedAsRunning`. `TestASuspendedDomainStaysSuspended` expects the open part.
