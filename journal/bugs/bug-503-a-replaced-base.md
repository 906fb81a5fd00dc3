# Bug 503: a guest resumes on another base image

Fixed. An independent review of local disks found it, with no fault.

**How it showed.** A guest resumed on a base image that had been replaced on the destination while the drain was prepared. The drain exited 0.

**Cause.** The base was compared once, at the start. `prove` checked nothing of a copied disk.

One check of a VM's files fixes this, and bugs [504](bug-504-an-overlay-on-another-base.md), [505](bug-505-somebody-elses-block-device.md) and [506](bug-506-a-writable-disk-as-a-base.md).

## The fix

- The source walks the chain as QEMU will, by the names in the headers, and resolves no link (`libvirt/images.go`, `disk/bases.go`). The destination proves that each name leads to the
  file that it has copied or compared, or to the very file that the source has. That serves guests and domains, running or stopped, and covers a running domain's next boot.
- A file that cannot be identified is an obstacle. Equal inode numbers on two local drives no longer pass for one file.
- The destination notes each compared file's inode, size and time of writing. It checks them in each round, and just before its label becomes `arrived`. It also flushes a base that it had already.
- The destination asks whether any of its VMs writes a base: at the start, and again just before the disks change hands (`agent/writers.go`).
- A dry run offers each stopped VM's disks to the hosts that the drain would ask, without the domain's passwords and firmware state, and names the VMs that would stay.

The first dry run of stopped VMs failed two of the tests. It refused a clone by a listing of domains that was a second old, so a refusal now lists them again.
And it passed a base of the right size with other bytes. Reading whole images would make a dry run as slow as the move, so it compares 64 KiB at each end.

## What it costs

- Each arrival with a base image lists the destination's domains twice. If libvirt is installed there and does not answer, the host is refused.
- A domain whose next boot names a device without a WWID no longer moves, even if it does not have that device open.
- A dry run makes two calls for each offer of a stopped VM, and gives them 15 s in all. Two images that differ only in the middle pass it, and the drain then refuses them.
- A guest whose local disk has a shared base needed an upgraded agent on its source, which was [bug 763](bug-763-a-shared-base-in-an-upgrade.md).

## The test

`TestAGuestNeverResumesOnABaseThatWasReplacedAfterItsCopy` failed without the fix, in one run, because the VM had moved.
