# Bugs 1400 to 1407: second copies, old images and needless refusals at a boot

**Found by** [independent reviews of the door and of the rule for boots](../reviews-of-the-door-and-the-fence.md).

| Bug | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 1400 | `virsh` started a second copy while the owner's agent was down, or restored one at any time. It was refused for a `lost` domain. | The door believed the record's `Stopped`, which libvirt does not wait for. | The owner's own word counts, and it then holds the domain back. |
| 1401 | An old XML booted a network disk on its old server. | An image's name lacked its servers. | Two names are one image if they share a server. |
| 1402 | A transient domain got a detached disk back. | Intents and the note of edits were read only for a dead host. | They are read at every boot from the ledger's copy. |
| 1403 | The door refused edits after a reboot, or of a diskless domain. | The note `.stays` was in `/run`, and a diskless domain has no log to withdraw. | The note is durable, and covers every domain that needs `--new-disk` elsewhere anyway. The door waits 5 s for an agent. |
| 1404 | A swap of disks was refused after any commit. | The names of former images were dropped at the first switch. | A `History` keeps up to 256, and goes with every move and boot. |
| 1405 | A domain could not return to an image that it had swapped for an unrelated one. | Bug 1380's fix took every former image for an older state. | Contents tell the two apart. |
| 1406 | `virsh create` took the earlier image of a transient domain whose host lost power in a switch. | Only a rewritten definition betrayed a switch. | The door notes each switch in the record beforehand. |
| 1407 | An evacuation took a written base for a touched one. | Only 4 MiB were compared. | A base with up to 256 MiB of data, and 1 GiB in all, is compared whole. |

## A start on another host (1400)

| Option | Why not |
| --- | --- |
| Refuse while the owner is silent | The owner can start the domain a moment later, and so can a third host. |
| Always refuse | The manual has operators move some domains by hand. |
| One agent asks the other | An agent's API serves only controllers, and a boot by the leader could still race it. |
| **The host lists the start, and the leader has the owner hold the domain** | Chosen. It uses the hold and the guard that evacuations have. It costs a start about two seconds, and needs a leader. |

The door asks libvirt for the definition in a file of saved memory, so `virsh restore` takes the same path.

A host whose agent or store is down cannot tell another host's domain from one that Ferry does not know, and those must start. A list of the fleet's domains on each host would narrow that,
but would lack every adoption made meanwhile. `virsh migrate` leaves a definition that libvirt will start, and a hold there would also refuse the migration back. Both are now premises.

## Ceph's monitors (1401)

Ferry cannot ask Ceph which cluster a monitor belongs to without the tenant's key. Disjoint monitors pass for the same cluster if the secret is the same, the history is whole, and the domain has never used any of them.
Monitors that have been replaced no longer answer, so refusing a return to them costs nothing. A copy on a cluster that the domain has never used, with the same secret's UUID, passes too.

## A whole history (1404)

libvirt numbers each image that it opens for a run. The history is whole while the record has seen every number. A failed block copy takes a number that never shows,
so the door notes the images before and after each call, and forgives what one call has skipped: no call both gives the guest an image and takes it away.

## Bug 509's script against bug 1380 (1405)

Both define image A, then B, move the domain, and define A again. In bug 1380 B is a copy of A, so A lacks later writes. In the script B is a blank disk. The commands are the same, so only contents can differ.

A comparison at the return is too late, since the guest may have overwritten all that the two shared. So the hook compares 4 MiB of each as B first boots, and again at the return.
A is set aside only if both are raw, they differ, and they have no sector of data in common. Any image that comes later and could be a copy ends that. Ferry's own boots still need `--new-disk`.
A copy that was made file by file in the guest can pass for unrelated, and `virsh start` then accepts A as it would any new disk.

## What was left

- **A diskless domain's edit** is still refused in a longer outage. A log for it would make each start and each evacuation of such a domain depend on shared storage. Letting the edit pass would drop it in silence if the host then died.
- **A large base** is still sampled. A sound check reads the whole base on its host beforehand, and on each destination before the boot. For 4,000 hosts with five bases of 3 GB that is 60 TB, and minutes of an evacuation.
  The write that it would catch has already corrupted the running guest.

**Tests.** `TestVirshStartsNoSecondCopyOnAnotherHost`, `TestABootTellsANewDiskFromAnOlderState`, `TestNoBootUsesANetworkDiskOnItsOldServer`, `TestATransientDomainBootsWithNoDiskThatWasDetached`,
`TestTheDoorRefusesNoEditThatItNeedNot`, `TestADomainThatHasSwitchedImagesStillSwapsADisk` and `TestAnyWriteToASmallBaseIsNoTouch`.
