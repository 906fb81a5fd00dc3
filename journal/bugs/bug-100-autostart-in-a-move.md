# Bug 100: a move undoes `virsh autostart --disable`

**State:** fixed. A move never turns an autostart flag off, on either host, so it has none to turn on again.

**How it showed.** An independent review found it. During a move, the command succeeded on the source, and the destination then turned the flag on.

**The cause.** The keeper turned libvirt's flag off for the move, so that a host which reboots starts no second copy. The command then had nothing to change, waited for no job, and left no trace.

**The first fix** *parked* the source's flag: it stayed on in libvirtd's memory, and its link in `/etc/libvirt/qemu/autostart` led nowhere. The command then waited for the move's job like any other.
It was still undone wherever `virsh dominfo` showed the flag as off for the move's sake: on the destination until the move had settled, and on a source whose libvirtd had restarted and read that link.

**The fix** has three parts (`vm/libvirt/autostart.go`, `vm/domain/autostart.go`).

- A parked link now leads to the definition by way of a second link in `/run`. A libvirtd that restarts reads the flag as on. After a power cut the link leads nowhere, and boots nothing even without [the hook](bug-21-leftover-definitions.md).
- When libvirtd starts, the hook puts that second link back for a domain that has a marker. The hook is evidently there to refuse the boot, so the operator may see the flag and turn it off.
- The destination sets and parks the flag before its job begins, since the job holds that change back. libvirt takes a flag only for a defined domain. The real definition must wait until QEMU has started,
  or `virsh start` could boot it while the hook lets that QEMU through. So the keeper first defines a placeholder with a disk that cannot exist.

`virsh autostart --once` is carried in the same way. A destination whose libvirt is older than 11.2 would drop it, and is refused. The hook does not show that flag after a power cut, because a refused boot could use it up.
So until the agent has read the ledger, it cannot be turned off there.

**Other options.** A design review proposed leaving the flag alone. Only the hook would then stand between a reboot and a second copy, and the destination would still need the placeholder.
Setting the flag just after the destination's job was considered. A command that had waited for that job would still come first.

**The cost.** Ferry replaces a link of libvirt's. During a move, the command waits for up to 30 s. A destination shows the placeholder for a moment, or after a power cut until its agent is back.

**An independent review** checked the first fix. After a power cut of the source, in the copy or at the commit, a parked flag booted nothing even without the hook, and the flag came back on the domain's host alone.

**Tests.** `TestAutostartThatIsTurnedOffDuringAMoveStaysOff`, `TestAutostartThatIsTurnedOffAsADomainArrivesStaysOff`, `TestAutostartThatIsTurnedOffAfterARestartInAMoveStaysOff` and `TestEachAutostartFlagFollowsItsDomain`.
