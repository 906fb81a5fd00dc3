# Bug 2160: a command that waits for a paused domain's move aborts its QEMU

**State:** fixed for commands that pass the door.

**How it showed.** An independent review of libvirt's domains ran `virsh blockresize` on the destination of a suspended domain. Just after the commit QEMU 7.2 aborted, every time. The VM was in doubt, and with a local disk its memory was lost.

**Cause.** The command waited for libvirt's job. A paused guest's job ends while its disks are inactive, and [the keeper's activation](../paused-domains.md#active-disks) needs the same job, so it came second.
A source whose migration is given up at its last step has the same gap.

| Option | |
| --- | --- |
| Activate through the starter's stub, before the job ends | Considered. Not every QEMU gets a starter. The copy would also have locked and marked the images while the source may still need the guest back. |
| **Hold such commands at the door** | Chosen. The move's marker says that the disks may be inactive, on both hosts, until the keeper has activated them. |

**A wrong first try (bug 2205).** The door also required that libvirt's status file show a QEMU. An independent review of this fix asked 150 times a second from before the move, and aborted QEMU in four runs of six:
libvirt takes the job before it writes that file. The marker alone now decides. A call could still slip through if the door itself stood still from before the marker until QEMU's start.

**Cost.** Such a command waits at the door for the 30 s that it would have waited in libvirt. A paused domain's move writes its markers twice more. A command that goes round the door can still abort QEMU.

**Test.** `TestAPausedDomainArrivesWithItsVariablesAndOutlastsCommandsThatWaitForIt`, which left the VM in doubt without the fix.
