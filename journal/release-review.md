# An independent review of 0.2

A model that had written none of the code attacked Ferry in labs, in the last two hours before the release. It found fifteen bugs, three of which could boot a domain from an older image.
It saw no second copy of a VM, and no false "safe to power off".

All runs had four or six cores of a machine whose load was over 100, and no KVM. They show outcomes and counts, and not times.

## Findings, worst first

Each was reproduced.

| Bug | Finding | State |
| --- | --- | --- |
| 483 | A host died just after a snapshot, and came back reinstalled. A plain `ferry vm start` booted the base image. | Fixed, and tried again. |
| 484 | `--lose-state`, given for the loss that a refusal had named, also waived an image log that proved a switch. | Fixed, and tried again. |
| 490 | A transient domain finished a block copy in the last second of its shutdown. Its reboot used the older image. | Fixed, and tried again. By reading, the gap remains for a domain that has no image log. |
| [489](bugs/bug-489-a-disk-whose-source-is-lost.md), 488 | A source was lost, wiped or rewound just after a local disk had left it. The VM could not move again, and the reason given was false. | After a wipe, the reason is now true. The VM still needs an operator's `ferry recover --lose-writes`. |
| 487 | A scenario with traffic to a group of several tenants failed before its first step. | Fixed, and tried again. |
| 480 | A rollout cancelled a drain that was copying a stopped VM's disk. | Fixed. The fix was only read. |
| 485, 486 | An evacuation refused a domain that had just moved, or whose QEMU had opened an image over QMP. | Fixed, and tried again. |
| 492, 493, 494 | The lab's judge failed sound runs: a preparation that makes room, a modelled destination that dies before a commit, and a return after a move that made room. | Fixed. The review itself wrote the fix of 494. |
| [481](bugs/bug-481-no-stop-for-a-domain.md) | `ferry vm stop` and `ferry vm reboot` refused domains. | Fixed, and tried again. |
| 491 | A suspended domain passed the dry run, and its drain then kept trying it. | Fixed, and tried again. |
| 482 | A scenario could not drain hosts one by one and then reopen their rack. | Fixed in the lab. `ferry undrain` still needs the place as it was drained. |

Bugs 483 to 486 and 490 were in the fix of [bug 321](bugs/bug-321-an-unseen-snapshot.md). Its proof was sound, but three paths to a boot skipped it. Reading when the check runs found those, and random faults did not.
The four bugs of the judge and its clients needed two features in one scenario.

These are left:

- **By reading:** a domain whose disks are all on Ceph or block devices has no image log, unless one of `guest-dirs` is shared. `ferry host evacuate` refuses it, and it needs `ferry vm start --fenced --new-disk`.
- **Reproduced:** a domain left with an overlay, and a block commit then changed its base image. Its return was refused, because its home still had the old base.
- **Reproduced:** `ferry status --json` gives the stage `safe` to a rollout's failed rack, while `ferry host check` says that the rollout may reopen it.
- **Reproduced:** for 30 s after a host dies, a rollout's dry run leaves its rack out, although the rollout does the other hosts.
- **Reproduced:** a scenario with a VM of under 1 MiB, or with a rollout that names a host and its rack, exits 1 after it has started, and not 2 before.
- **By reading:** the lab does not compare a local `disk_size` with the machine's free space.

## What held

| Attack | Extent |
| --- | --- |
| The commands' flags, JSON keys and exit codes | About 90 commands on one lab, and 30 odd or bad scenario files. |
| Generated and written scenarios, under `--judge safety` | 155 files. They mixed domains, local disks, preparations, schedules, returns, sick hosts, full fleets, rollouts and faults. Apart from the findings above, two met documented refusals, and a few had a fault that never fired. |
| Kinds of local disk, away and home | A qcow2 data file, an odd size, `cache=unsafe` with discards, a linked directory and a name with spaces all arrived whole. A stranger's file, a shareable disk and a name of 250 bytes stopped the move. |
| A destination that fills under a prepared copy | The drain named the drive, and finished once it had room. |
| A domain's last flush, with pauses that run late (997c246f) | 30 pauses and 14 commits, on QEMU 7.2 and 10. Every flushed record was there after a power cut. |
| The image log (6419b37e, 1a50ba61, 87e9a129, 7eec2823) | On both versions, domains were evacuated after a backup, a resize, a failed snapshot, a managed save, a block commit and a restart of libvirtd. On 7.2, so were two whose source died in a move. |
| Stopping and rebooting domains (b56f7185, 291615fd) | Transient ones, and ones with a TPM or snapshots. A brief suspend never led to a planned restart. |
| `--if-stuck restart`, withdrawn after a drain was scheduled, paused or prepared | No VM was restarted. |
| Rollouts around a dead host, and places joined by commas (4cb17810, 0570c3aa) | No check, undrain, uncordon or move got round the hold. A reboot that began 18 s late in the background killed no VM. |
| Making room (3c7afbdf) | 35 modelled fleets, with three drains each. None was refused. |

The cipher has had [its own review](data-plane-review.md#the-cipher). This one read the later changes, to the records' size, lending and the keyed hash, and found nothing.

The day's changes to priorities, pre-copy, the reflector, the forwarder, probation and the keepers were read, and ran under the later scenarios. No attack was aimed at them.

## Starvation, and what was not attacked

One emulated guest was silent for 29 s while several labs shared its cores. The same scenario showed no such silence with the cores to itself, so we put that down to starvation.

Not attacked: any limit in milliseconds, KVM, NFS, AppArmor, passed-through devices, daemons of the last release, runs on several machines, and fleets of over 40 hosts.
