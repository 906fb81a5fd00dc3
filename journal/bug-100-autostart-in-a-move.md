# Bug 100: a move undoes `virsh autostart --disable`

**State:** fixed in part.

**How it showed.** An independent tester found it. During a move, the command succeeded on the source, and the destination then turned the flag on.

**The cause.** The keeper turned libvirt's flag off for the move, so that a host which reboots starts no second copy. The command then had nothing to change, waited for no job, and left no trace.

**The fix.** The source *parks* the flag (`vm/libvirt/autostart.go`): it stays on in libvirtd's memory, and its link in `/etc/libvirt/qemu/autostart` leads nowhere, so it boots nothing. The command now waits for the move's job like any other.
It fails if the domain has left. Otherwise it removes the link, and the keeper does not bring that back. The flag is read again once the job is open, and a change until then makes the move try again.

Leaving the flag alone was considered. Only [the hook](bug-21-leftover-definitions.md) would then stand between a reboot and a second copy.

**What is open.** The command is still undone wherever `virsh dominfo` shows the flag as off only for the move's sake: on the destination until the move has settled, and on a source whose libvirtd has restarted or reloaded in the move,
or keeps its definitions elsewhere. libvirt turns the flag on in its memory only by writing a link that boots the domain. The keeper could do that and park it at once. That was not done, since a keeper that died between the two would
leave what [bug 17](bug-17-autostart-before-settling.md) came from, and the command would still be lost in the moments before.

**The cost.** Ferry replaces a link of libvirt's. During a move, the command waits for up to 30 s.

**An independent tester** repeated the first case, and the command failed, as it should. After a power cut of the source, in the copy or at the commit, a parked flag booted nothing even without the hook, and the flag came back on the domain's host alone.
So it did when libvirtd was killed in the move, and after a `recover`.

**Tests.** `TestAutostartThatIsTurnedOffDuringAMoveStaysOff`. `TestAutostartThatIsTurnedOffAsADomainArrivesStaysOff` is marked as expected to fail.
