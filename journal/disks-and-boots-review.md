# A review of local disks, the move hook and evacuation

An independent review attacked local disks, the move hook, `ferry host evacuate` and `--if-stuck restart` in labs, as their code was merged. It found thirteen bugs:
two lost flushed writes, two ran a domain twice, and three booted an old disk. It used three cores of a machine whose load passed 100, and no KVM, so it judged no milliseconds.

Random faults found only one of the bugs. The others came from reading what a check takes as proof, and then making that proof false with an operator's ordinary tools.

## What it found

The worst come first. Each was reproduced. Each is fixed, but for a part of bug 370. The review repeated every reproduction after its fix, except that of bug 367.

| Bug | What was wrong | What Ferry had taken as proof |
| --- | --- | --- |
| [364](bugs/bug-364-a-replaced-copy-arrives.md) | A prepared copy was replaced on the destination by `cp -a` and `mv`. The guest resumed on the stale file and lost 35 flushed records, and the drain said "safe to power off". | A file's name. |
| 370 | A host died just after an external snapshot. The evacuation booted the base image, which dropped the overlay's writes. Ferry now looks for an overlay beside the image. The rest is [bug 321](bugs/bug-321-an-unseen-snapshot.md). | The stored definition. |
| 368 | `virsh` started a `stopped` domain while its agent was dead. After `ferry host down`, `ferry vm start` ran a second copy without `--fenced`. | A record that says `stopped`. |
| 369 | An evacuated host came back with an empty data directory, and libvirt autostarted a second copy. | A missing file. |
| [361](bugs/bug-361-a-copied-image-passes-for-shared.md) | A copy of a template passed for a shared disk, so a restored host booted its old copy. | An extended attribute, which `cp -a` copies. |
| [362](bugs/bug-362-a-host-without-notes-has-no-disks.md), [363](bugs/bug-363-a-removed-host-is-given-up.md) | After a restore, an old disk booted if the true disk's host had lost its notes, or had been removed. | A missing note or record. |
| 366 | The move hook's `prepare` failed for a domain that was shut off. No host then had its definition, yet the drain succeeded. `FERRY_FROM` was empty too. | That a `prepare` succeeds if its `check` has. |
| 371 | The source's agent was away for 100 s in a restart. The VM stayed stopped, although the drain had said that it would be booted. | |
| [372](bugs/bug-372-a-domain-in-doubt-for-ever.md) | A domain died just as its local disks had arrived. It stayed in doubt, and the documented way out was refused. | |
| [365](bugs/bug-365-a-disk-grows-under-its-copy.md) | A raw image that was grown during its move arrived at its old size. | The size at the start. |
| [360](bugs/bug-360-holes-cost-time.md) | An almost empty qcow2 image of 100 GiB took 29 s to move, and one of 1 TiB missed a deadline of 60 s. Each now takes 2 s. | |
| 367 | A `leave` of the move hook that took 8 s made a good drain exit 1. | |

Two smaller findings have no number:

- **By reading, and fixed:** one VM's move could delete another's incoming copy at the same path, even after its commit. Ferry refuses two such guests, so only domains could have met that.
- **Reproduced, and left:** the move hook can change the MAC or the memory in `persistent.xml`. The manual forbids that, and Ferry does not check it.

## The new promises, and their stories

The audit has four more stories. A client is served throughout each, and the judge reads QEMU's own trace for a second copy.

| Promise | Story |
| --- | --- |
| **P137.** A move of a local disk loses no write. **P138.** Its source keeps no copy that could boot. (local-disks.md) | `domains-local-disk` |
| **P139.** Every `prepare` of the move hook is followed by a `commit` or an `undo`, whichever is true, and a source that the domain has left hears `leave`. (move-hook.md) | `domains-move-hook` |
| **P140.** An evacuation needs `--fenced` and a silent host, and boots that host's domains elsewhere. The host boots no second copy when it is back, even with an old or empty disk. (runbook.md) | `domains-evacuated` |
| **P141.** A restart gives notice first, and is finished although its leader or its destination's agent dies. (maintenance.md) | `domains-restarted` |

Three of the four failed their first full run, in which five labs shared three cores at a load of 140. The evacuation's story had not told the judge of a stand-in's boot, and was corrected.
In the other two, a stand-in that did not move was silent for up to 1.5 s, and one command answered 12 s after its deadline. Its job had ended 1.4 s after that deadline, and every agent of the lab fell silent just then.
We put those down to starvation. All three then passed, one lab at a time. No run broke a promise of safety.

## What held

For local disks, the guest flushed numbered records with nonces, and the test kept each confirmed record outside the hosts. Power cuts dropped unsynced writes.

| Attack | Result |
| --- | --- |
| About 40 moves of a guest with a local disk, and 15 of a domain with three. At a held phase, each end lost its power, agent, keeper or QEMU, or nothing, and the store was often frozen or restored. An operator then tried `recover`, `vm start --fenced` and `--new-disk`. | No confirmed record was lost, and no old copy ran. 13 of the guest's moves used QEMU 10. |
| A guest that powers off or reboots after a late pause; `vm stop` in the pause; a destination that is drained at the commit; a stranger's file at the disk's real path | Every record stayed, and every answer was true. |
| A domain with an I/O thread, native AIO, discards and lazy refcounts. A backup, a block pull, a checkpoint, a reset, or a snapshot and its commit came while its copy waited. | Both hosts' files were identical at each of nine commits. A commit into a base image stopped the move, with the true reason. |
| The fix of bug 270: 16 suspends just before the pause, most with a kill up to 40 ms later, on both versions of libvirt | The guest never ran. |
| The move hook, under 24 random faults on both versions, a `prepare` of 45 s and a `check` of 18 s | The volume and the outside record were always the owner's. |
| An evacuation of either end in mid-move; the new host's agent killed while libvirt starts the domain; a local volume of a pool | No second copy ran, and no other host's disk booted. |
| A restart, while the store restarts, every destination dies, or `virsh start` races it; a transient domain | One copy ran afterwards. |
| The faster copy engine: 35 moves of sparse, odd-sized and partly zero VMs, with four faults | All arrived identical, and no request was lost. An emulated guest that was not paused fell 4.7 s behind, at a load of 110. By reading, every unsent page of a huge page is still checked. |

## Tests that were changed

The review read the lines that had been removed from tests up to the fix of bug 371. No check of safety was lost. Three changes give something up:

- `TestAPauseHasFewUnsentPagesToRead` allows 1,024 more pages for each channel. That limit is on a pause's time, and follows the new design.
- The lab's judge takes a job's own word for which moves made room, and for which VMs wait for that room.
- The tests of where a new VM goes now check a blocker's kind, and no longer the API's error code.

## Not explained, and not attacked

- Three attempts at the domain's drains were given up because they "ran at only 0MB/s", while two labs shared the cores. Two runs of the random faults ended early at a high load, because a move missed its 25 s.
  In one, libvirt took 28 s to end a staged copy whose QEMU had been killed.
- A wrong guess: a base image differed after a power cut. The test had never synced it, and this machine keeps dirty pages for ten minutes.
- Not attacked: pinned vCPUs, passed-through devices, UEFI and TPM state, a full or slow drive, KVM, XFS, Btrfs and ZFS, domains' local disks on QEMU 10, and agents of the last release.
