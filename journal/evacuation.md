# Evacuating a dead host

`ferry host evacuate HOST --fenced` fences a host, and gives each VM that ran there the goal of a start. Domains boot from a definition that the ledger keeps.

## The problem

An independent review needed a pipeline of three commands for a dead host's stand-ins, and could not start its domains at all. Their definitions had died with the host.
Starting one by hand was unsafe too: when the old host came back, libvirt autostarted a second copy.

## Keeping the old host from booting a second copy

| Option | Why not, or why |
| --- | --- |
| The agent undefines the domain when it starts | libvirt has autostarted it by then. |
| QEMU's locks on images | Block devices and network disks have none. |
| The hook holds each adopted domain back after a boot, and the agent asks the ledger | After a power cut of the whole site, every record is from an earlier incarnation, and proves nothing to a host. No domain would ever start. The agent could also read its own name just before an evacuation changed it. |
| **The hook holds it back, and the leader confirms it** | The leader has the guards of a boot, and knows whether a goal is under way. |

The cost is that no adopted domain autostarts while the control plane is down. The hook notes each start that it refuses, and the agent makes it up, so `libvirt-guests` works as well as autostart.

## What is kept

The agent looks at the times of a domain's files every second, and its status names the definitions that have changed. The leader fetches those. It keeps no index, so a new leader reads nothing.

- **UEFI variables** are kept, since they seldom change and pack to a few kB.
- **The TPM of a running domain is not.** A copy that is seconds old would roll its counters and keys back, and nobody would know. The evacuation refuses such a domain, and `--lose-state` overrides that.
- Viewers could read every document, so the store now hides these from them.

**What is left open:** an edit in the host's last seconds is lost. libvirt has no hook on a definition's change, so nothing can be saved ahead of it.
A change of images is the one edit that would lose writes, and [QEMU's image log](bugs/bug-321-an-unseen-snapshot.md) reveals that.

## What a review found

| Bug | What happened | The fix |
| --- | --- | --- |
| 368 | A domain was `stopped`, its agent died, and `virsh` started it. `ferry vm start` booted a second copy. | For a domain, the record is no proof. It takes `--fenced`. |
| 369 | An evacuated host came back without its agent's data, and autostarted a second copy. | The hook's files are beside libvirt's definitions. |
| 370 | A snapshot was taken just before the host died, and the domain booted from the base image. | A search for overlays, and later the image log. |
| 371 | A drain had told a guest to shut down, and its agent was away for 100 s. The restart gave up, and left the VM stopped. | It waits for that host. |
| 320 | `ferry vm list` once hung for eight minutes in a test. It took the inventory's read lock twice, and a writer came between. | A loop over the VMs holds no lock. |
| 322 | A host lost power in a move, and its agent started before libvirt. It made `/run/libvirt` for root alone, and no domain could then arrive. | That directory gets its usual mode. |

## Outliving a leader

The first design stored one goal for each VM. But a boot marks its VM as stopped before it takes room, and of several VMs that compete for the last room, the losers stay stopped.
A second evacuation would then have taken them for VMs that their operator had stopped, and reported success. So one document lists the VMs that are still owed a boot.

[`--fenced` is never stored](goals.md) in a goal. The fence of the host is, and it ends when the host answers. An evacuation goes by that, and so vouches for no other host.

VMs boot side by side, but choose their hosts in turn, the largest first.

## Tests

`TestADeadHostsDomainsBootElsewhereAndNeverAgainThere`, and those in `cli/evacuate_test.go`. No test passes a real PCI device through: `libvirt.TestADomainGetsTheLikeOfItsDevices` imitates sysfs.
