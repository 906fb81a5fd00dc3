# Bug 321: an evacuated domain boots from under a snapshot that Ferry has not seen

Fixed. QEMU logs each image that it opens, on shared storage, and an evacuation needs that log to show no change. `TestNoDomainIsEvacuatedFromUnderASnapshot` checks it.

## The problem

A dead host's domain boots from [the definition in the ledger](../evacuation.md). That lags by a few seconds, or for as long as no controller could reach the agent.
An external snapshot or a block copy in that time sends the guest's writes to another image. The guest then booted without those writes, and spoiled the overlay by writing to its backing file.

The first fix searched for an overlay beside each image. It missed an overlay in another directory or on a block device, and every block copy, since a copy does not name its original.

## The options

To the controller, a host that died at once looks the same as one that lost its agent, took a snapshot and then died. So the evidence has to be on the storage, and has to get there while no process of Ferry's runs.
Only the last option was built. The others were dropped by reasoning.

| Option | Why not, or why |
| --- | --- |
| Search all of `guest-dirs` | It is slow, and finding nothing proves nothing. |
| Save the definition on libvirt's events | The event comes after the switch, and the listener may be dead. |
| Block the switch until the ledger has it, with fanotify or a full pipe | QEMU would wait under its main lock, so a dead agent would freeze the guest. |
| Make libvirt refuse snapshots of adopted domains | It breaks every backup tool. |
| Read a flag that QEMU keeps in the image, such as a qcow2 bitmap's `in_use` | Raw images have none. |
| Compare the image's time with the host's death | An idle guest writes nothing, and the time of death is unknown. |
| **Have QEMU write a log ahead of each switch** | The process that switches is the one that logs, so no other has to be alive. |

## The image log

The agent creates `.ferry-UUID-ADDRESS.log` beside the domain's first writable image, makes it QEMU's log, and turns on three trace events: `bdrv_open_common`, `qmp_job_complete` and `qmp_block_job_complete`.
QEMU writes each before it acts. The agent then has QEMU try to open a file with a random name, which leaves a mark in the log and tests the whole path. Only then does it read the definition, which is saved with the mark.
Another host boots from a dead host's definition only if that mark is the log's last entry.

| Gap | What closes it |
| --- | --- |
| The entry sits in the dead host's page cache. | The agent sets `O_DIRECT` on QEMU's descriptor. GFS2, OCFS2 and Lustre get `chattr +S` instead, which is untested. |
| A block copy began before the mark, and pivots after it. | The pivot is logged too. |
| libvirt starts a new QEMU, which logs nothing yet. | libvirt's hook deletes the log first. |
| The domain has moved, and the ledger has the source's definition. | Only a definition from the domain's last host counts. A move is reported once that has been saved. |
| AppArmor lets QEMU open only its own files. | The log is bound into the domain's directory, in QEMU's own mount namespace. |
| QEMU already has a log, from `-D`, as in a lab. | The image log is a link to that file. It proves something only to a host that can read it. |

A change that Ferry does see costs nothing: the agent starts a new log, and the new definition is saved within about three seconds.

## What it costs

- A domain needs `ferry vm start --fenced --new-disk` if its host dies in the seconds after a `virsh start` or a change of its disks, or between a move's commit and its report.
- So does a domain whose disks are all block devices or network disks, unless one of `guest-dirs` is on a shared file system. The agent warns of that when it saves the definition.
- libvirt calls every adopted domain with a writable shared disk "tainted: custom-monitor".

## What an independent review found in the first version

| Bug | What happened | The fix |
| --- | --- | --- |
| 483 | The dead host came back reinstalled, and `vm start` booted the older image there. The log was read only for a host that was gone. | It is read whenever the definition comes from the ledger, on the domain's own host too. |
| 484 | `--lose-state`, given for a TPM, also waived a log that showed a switch. | Only `--new-disk` waives the log. |
| 485 | A destination died just after `move` had returned, and its domain was refused. | The leader saves the definition before it reports the move. |
| 486 | A deleted log, or an image opened through `qemu-monitor-command`, left the domain without proof for an hour. | The agent reads each log every 5 s. |
| 490 | A transient domain pivoted while a reboot was shutting it down, and booted the older image. Reboots skipped the check. | A reboot checks the log too. It still boots a transient domain that can have no log, from the definition that it has just saved. |

The lab's tests found two more. Redirecting the log also took away the traces that a domain's command line asks for, so such a domain now has no image log. And two saves at once could each delete the other's log.
