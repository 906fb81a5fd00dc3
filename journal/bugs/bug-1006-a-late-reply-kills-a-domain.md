# Bug 1006: a new libvirtd ends a domain whose QEMU answers the old one's command

**Fixed.** We found it by following [a lead of bug 870](bug-870-a-discarded-copy-gets-its-name.md). It fits that death, whose logs were not kept.

**How it shows.** libvirtd is killed while QEMU is carrying out a command, and the next libvirtd connects before the command ends. That daemon logs
`unexpected type returned by QEMU command 'query-migrate-capabilities'`, and ends the running domain, which is then `shut off (daemon)`.

**Cause.** QEMU sends its reply to whoever is connected by then. libvirt takes each reply for that of its latest command, and `qemuProcessReconnect` ends a domain after nearly any error.
We saw that with QEMU 7.2 and libvirt 9.0, also for a domain that Ferry had not adopted. If the command ends before the next daemon connects, the domain lives.

Ferry makes it likelier. While it copies a local disk, it keeps sending commands that wait for the domain's disks. We have not shown the death with one of those.

It needs no crash. A stalled share, `virsh domstats --block` and a plain restart are enough.

| Option | Result |
| --- | --- |
| The keeper takes QEMU's monitor when libvirtd dies | Only considered. It races the next daemon, and most domains have no keeper. |
| The daemon's hook waits at each monitor | Only considered. One stalled QEMU would hold up the whole daemon. |
| **The daemon's hook queues a client at each monitor, and leaves** | Chosen. The client's descriptor is sent through itself, so it stays open until QEMU reads again. |

An independent review of the open bugs tried the last with plain libvirt 9.0 and 11.3. These are the stalled domains that were killed:

| Restart | Without | With |
| --- | --- | --- |
| SIGKILL | 3 of 40 | 0 of 40 |
| SIGTERM | 15 of 40 | 0 of 40 |
| Three in one stall | 18 of 40 | 0 of 40 |

A shell cannot pass descriptors, so [the hook became a stub](../hook-stub.md).

**Tests.** `TestADomainOutlastsALibvirtdThatDiesInMidCommand` showed the bug in only 2 of 5 runs. So `TestNoDaemonHearsTheReplyToTheLastOnesCommand` takes the
next daemon's place, and checks whose reply it gets.
