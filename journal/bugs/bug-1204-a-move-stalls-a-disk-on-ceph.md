# Bugs 1204 and 1209: the old copy holds what the new one needs

**Fixed.** Independent reviews found both, one as an operator and one from other products' reports.

**How they showed.** On Ceph RBD every move stopped the guest's disk for 27 to 29 s, against 0.1 to 0.3 s under `virsh migrate`.
With a macvtap, the old host's other guests could not reach the moved one for about 0.35 s for each GiB of its memory. Both moves exited 0.

**Cause.** libvirt ends its source at once. Ferry stops that process, keeps it until its memory has been checked, and then killed it.
Ceph's client hands its lock over only while its threads run, and Ceph waits 30 s for a client that was killed. A macvtap that is up takes every frame for its MAC.

**What else an old copy holds.** Only the first two rows were reproduced. The others follow from how libvirt and QEMU migrate.

| It holds | It gives that up |
| --- | --- |
| RBD's exclusive lock and watch | now when the new copy asks, and as QEMU exits |
| A macvtap | now at the release. One with `managed='no'` stays up, as it does under virsh. |
| Sessions with NBD and iSCSI servers | now by logging out as QEMU exits. Both copies have one during any migration, so neither keeps the other out. |
| Locks on image files | as QEMU makes its disks inactive, before the seal |
| Leases of virtlockd and sanlock | as libvirt sees the guest stop, before the seal |
| swtpm's lock on shared state | as QEMU fetches that state, before the seal |
| A bridge's entry for the MAC | when the new copy announces itself |

**Options for the lock.**

| Option | Result |
| --- | --- |
| Thaw QEMU once libvirt has sent SIGTERM | 0.1 to 0.5 s for a guest of 32 MiB. The lock waits for the memory check, and a `cont` that waits at the monitor races the signal. |
| Release the lock before the seal | QEMU's RBD driver has no call for that, and only a write takes the lock. |
| Break the lock with `rbd lock rm` | It needs the tenant's key, and shuts out a client that a recovery may need. |
| Freeze only the main thread, in a child of libvirt's cgroup | Not built: as we recall libvirt's source, a daemon that restarts finds a domain's cgroup by the suffix `/emulator` of that thread's. |
| **Take the libraries' threads out of the frozen cgroup, and lift the stop** | Chosen. |

**Fix.** `vm/domain/vacate.go`. After the release the keeper takes macvtaps down and freezes the emulator's cgroup. If the domain writes a network disk, it then moves
every thread that is not QEMU's main thread, a vCPU or an I/O thread out of that cgroup, and sends SIGCONT. Only the main thread can resume a guest, and the monitor's thread stays frozen too.
To end such a copy, the keeper shuts the monitor's sockets down, discards what waits in them, sends SIGTERM and thaws it. A domain with only files is killed as before.

**Measured,** on a crowded machine. The guest writes every 55 ms.

| Moved by | Longest gap between two writes |
| --- | --- |
| Ferry, one guest, twice | 0.13 and 0.12 s |
| `virsh migrate`, in turn with those | 0.11 and 0.12 s |
| Ferry, three guests drained and returned, twice | 0.14 to 0.20 s |
| The same without the fix | 27 s each |

**The price.** A released copy with a network disk is held by the freezer alone, where others have SIGSTOP as well.

**Tests.** `TestARackOnCephDrainsAndReturnsWithNoDiskStalled`, `TestCephsLockPassesWhileTheOldCopyIsKept`, `TestSIGCONTRunsNoReleasedCopyOnCeph`,
`TestAReleasedCopysMacvtapIsDownUntilItsGuestComesBack` and `TestNoCommandReachesAMonitorThatIsCut`.
