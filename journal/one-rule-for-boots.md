# One rule for every boot of a domain

Each host records the images that its adopted domains' QEMUs wrote last. Every boot must use those, or an empty overlay on them, or else it needs `--new-disk`.

## The problem

A reboot, an evacuation and a start each guessed in their own way whether a definition was out of date, and `virsh start` did not ask.
Each guess tried to tell an old XML from a deliberate swap, and each left a narrower bug: [869](bugs/bug-869-an-old-definition.md), [1003](bugs/bug-1003-an-evacuation-boots-an-old-definition.md),
[995](bugs/bug-995-a-base-taken-for-a-cd.md) and [1202](bugs/bug-1202-a-committed-overlay.md). An independent review played random histories on plain libvirt, and 27 of 99 boots lost writes.

## The design

- **The record** (`vm/libvirt/lastimages.go`) lists each writable disk's chain, from libvirt's status file. Each file has the inode and birth time, or the device's name, that QEMU's descriptors show.
  The hook writes it when a run has begun and when it has ended. The agent and the keeper look every 100 ms in between.
- **The rule** (`vm/libvirt/bootrule.go`) is one function. The hook calls it at `prepare`, the agent before a reboot's shutdown, before a copy of a stopped domain's disks, and at each save of a definition.
- **The history** (`vm/libvirt/history.go`) is one set of all the images that the domain has had, each with the image that superseded it. It holds [disks that have been detached](bugs/bug-2004-a-detached-disks-old-image.md) to the rule, and goes with the domain.
- **The ledger gets the verdict** with the definition, in `StaleImage`. The controller refuses every boot on it. The saved files' identities then hold another host to the very files that were judged.

| Choice | Options | Why |
| --- | --- | --- |
| Where the record is | The ledger; **the host, with the verdict in the ledger** | `virsh start` must work while Ferry is down, so the host needs the record anyway. Only that host can compare its local bases by inode. Agents of 0.2.0 already obey `StaleImage`. |
| Where the chain comes from | QEMU's monitor; the hook's input; **the status file** | The hook cannot call libvirt, and at `stopped` its input lacks detected bases and block jobs. A refused start also calls the hook at `stopped`, with the refused XML, but leaves no QEMU in the status. The input wins if the two differ, as with a full `/run`. |
| A run whose end nobody saw | Always refuse; always believe the record; **believe it unless the definition has been written since** | The first refuses after every power cut. The second loses a snapshot that an old XML has hidden. libvirt rewrites the definition at each switch. |
| Another file at the top image's path | Always refuse; **refuse unless it was written after the run had ended** | Compaction is ordinary work ([bug 1005](bugs/bug-1005-a-transient-domains-replaced-image.md)), and nothing can tell it from a restore in place. A file from before the end is refused. The first version compared with the guest's last write, and so passed any file that was made while the guest was idle. |
| `virsh start` with an unrelated image | Always refuse; **accept if no older state of the disk can exist** | The first was built first, and refused an operator who gave a domain another disk with `virsh` alone, which has no flag to pass. libvirt numbers the images of a run, so its status shows whether the record has seen them all. Every move and boot carries [that history](bugs/bug-1400-starts-and-boots.md). Ferry's own boots stay strict. |
| Emptiness | `qemu-img map`; **reading the qcow2 tables** | It takes 30 lines, and root runs no other program on a tenant's image. |
| A shared base whose time stamp differs ([bug 1219](bugs/bug-1219-a-touched-base.md)) | QEMU's lock; a whole digest; **the inode, the size and a 4 MiB sample** | NFS hides read locks. A whole digest has every host read every base after each touch. |

`qemu-img commit` empties an overlay, so the rule also skips empty overlays in the record. If the overlay has been deleted, its base passes only if it has been written since the run's end.

## What it costs

A stopped domain's disk that is swapped for another needs `--new-disk` once. So does a revert to an external snapshot, which is a boot without the later writes.

## What is left

- A file that is overwritten in place, or renamed between the hook's check and QEMU's open, passes.
- `virsh start` takes an image for unrelated if the domain left it in a run before its adoption.
- A switch that goes round the door is unseen if the domain is transient, and its host loses power within 100 ms or while neither agent nor keeper runs.

## The histories

`TestNoBootInADomainsHistoryLosesAWrite` plays snapshots, block copies, commits, pivots, old definitions, resizes, changes of CD, attachments, `virsh undefine`, outages of the agent and the keeper, and moves.
It boots by `virsh start`, `virsh create`, `ferry vm reboot` and `ferry vm start`, on either host, after a power cut, and from a dead host. Three seeds of four also detach and attach two SCSI disks, copy one of those between three NBD servers, and start the domain by hand on the other host.
QEMU writes to each disk after each step, and each boot must show the last 32 writes.

```sh
sudo go test ./test -run TestNoBootInADomainsHistory -v -timeout 3h -history-boots 1000
```

The first version had 291 boots, on libvirt 9.0 and four cores of an overloaded machine. The run of 1,000 boots has yet to be made.

| Outcome | Boots |
| --- | --- |
| Lost writes | 0 |
| Sound | 206 |
| Needed refusals | 78 |
| Needless: the host died after a change that no process of Ferry's had seen | 3 |
| Needless: an evacuation in an active commit, whose base had changed | 3, since fixed |
| Needless: the definition named the target of a commit that had not pivoted | 1 |

Two later runs were cut short on an overloaded machine. Neither lost a write.

| Code and test | Boots | Needless refusals |
| --- | --- | --- |
| Before bugs 1400 to 1407 were fixed, with dice that a seed fixes | about 260 | 6 |
| After, with the two repairs below | about 190 | 3, each after a change that the ledger had yet to get |

Two of the six named a committed overlay, which showed its base's later writes only because no two steps wrote the same cluster. Every step now also writes one common place, so such a boot counts as a loss.
One came after the test had taken a definition for saved that lacked the last intent. It now waits for that too.
Once, at a load of over 200, `virsh dumpxml` got no answer for 60 s, soon after a commit had ended (seed 17). That is not traced.

With wide histories, 15 seeds ran to their end: 240 boots, no lost write, and one needless refusal, after a change that a dead host had not reported. Of those, 224 came before bugs 2200 to 2204 were fixed.
Two more seeds were cut short by the test's own mistake, since repaired. Some 90 earlier boots had shown bugs [2113](bugs/bug-2113-the-disks-of-a-start-are-cut-short.md) and [2116](bugs/bug-2116-a-former-hosts-record.md).
A boot takes about 12 s with three labs on four cores.

After the first version, three existing checks showed ordinary work that the histories lack: a disk swapped with `virsh` alone, an image moved to other storage with `mv`, and an agent that sees another `/etc` than libvirt.
