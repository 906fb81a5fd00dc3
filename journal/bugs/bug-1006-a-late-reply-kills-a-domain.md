# Bug 1006: a new libvirtd ends a domain whose QEMU answers the old one's command

**Open.** We found it by following [a lead of bug 870](bug-870-a-discarded-copy-gets-its-name.md). It fits that death, whose logs were not kept.

**How it shows.** libvirtd is killed while QEMU is carrying out a command, and the next libvirtd connects before the command ends. That daemon logs
`unexpected type returned by QEMU command 'query-migrate-capabilities'`, and ends the running domain, which is then `shut off (daemon)`.

**Cause.** QEMU sends its reply to whoever is connected by then. libvirt takes each reply for that of its latest command, and `qemuProcessReconnect` ends a domain after nearly any error.
We saw that with QEMU 7.2 and libvirt 9.0, also for a domain that Ferry had not adopted. If the command ends before the next daemon connects, the domain lives.

Ferry makes it likelier. While it copies a local disk, it keeps sending commands that wait for the domain's disks. We have not shown the death with one of those.

**No fix has been tried.** Two were considered.

| Option | Obstacle |
| --- | --- |
| The keeper takes QEMU's monitor when libvirtd dies, until a command of its own is answered | It races the next daemon, and the handover uses that monitor just then. |
| The daemon's hook does so before libvirtd reconnects | A shell cannot speak to the socket, and one stalled QEMU would hold up the whole daemon. |

**Test.** `TestADomainOutlastsALibvirtdThatDiesInMidCommand` is marked, and has the control too.
